"""A command that cannot write its output leaves no part of it (H1163)."""

import contextlib
import os
import resource
import stat

import pytest

from pushsum.base.private_files import write_public_file
from pushsum.errors import InvalidInputError
from pushsum.identity.authority import create_swarm
from pushsum.reports.page import write_page
from pushsum.settings import SwarmSettings


@contextlib.contextmanager
def limit_file_size(size_bytes):
    previous_limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (size_bytes, previous_limits[1]))
    try:
        yield
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, previous_limits)


@pytest.mark.parametrize("previous_files", [{}, {"report.html": "earlier report"}])
def test_a_report_that_does_not_fit_changes_no_file(tmp_path, previous_files):
    for name, text in previous_files.items():
        (tmp_path / name).write_text(text)
    with pytest.raises(InvalidInputError, match="cannot write the report"), limit_file_size(100):
        write_page(tmp_path / "report.html", "Title", {}, {})
    assert {each.name: each.read_text() for each in tmp_path.iterdir()} == previous_files


def test_a_public_file_keeps_its_link_and_mode_and_may_be_a_pipe(tmp_path):
    (path := tmp_path / "file").touch(mode=0o600)
    (link := tmp_path / "link").symlink_to(path)
    write_public_file(link, b"content")
    assert link.is_symlink() and path.read_bytes() == b"content" and stat.S_IMODE(path.stat().st_mode) == 0o600
    os.mkfifo(pipe_path := tmp_path / "pipe")
    with open(os.open(pipe_path, os.O_RDONLY | os.O_NONBLOCK), "rb") as pipe:
        write_public_file(pipe_path, b"content")
        assert pipe.read() == b"content"


def test_the_creation_of_a_swarm_can_be_retried_after_its_last_file_did_not_fit(tmp_path):
    with pytest.raises(InvalidInputError, match=r"cannot write .*swarm\.toml"), limit_file_size(1500):
        create_swarm(tmp_path, SwarmSettings())
    assert not [each for each in tmp_path.iterdir() if each.is_file()]
    create_swarm(tmp_path, SwarmSettings())
