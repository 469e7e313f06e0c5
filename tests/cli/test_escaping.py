"""Control characters in names and in remote fields reach neither the terminal nor the logs."""

import logging

import numpy as np
import pytest
from click.testing import CliRunner

from pushsum import Peer, PushsumError
from pushsum.base.escaping import escape_controls
from pushsum.cli.main import main
from pushsum.cli.output import format_fields

NAME = "a\x1b]0;title\x07\x9b2J\r\u202e"
ESCAPED_NAME = r"a\x1b]0;title\x07\x9b2J\r\u202e"


@pytest.mark.parametrize(
    "arguments",
    [["init", NAME], ["status", NAME], ["audit", NAME], ["status", "socket", NAME], [f"--{NAME}"]],
    ids=ascii,
)
def test_results_and_errors_are_escaped(arguments, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    output = CliRunner().invoke(main, arguments, color=True, catch_exceptions=False).output
    assert ESCAPED_NAME in output
    assert output.replace("\n", "").isprintable()


def test_field_names_and_values_are_escaped():
    assert format_fields({NAME: NAME + "\n"}) == rf"{ESCAPED_NAME}  {ESCAPED_NAME}\n"


def test_logs_and_errors_of_an_embedded_peer_are_escaped(credentials_path, tmp_path, caplog):
    caplog.set_level(logging.INFO)
    directory = tmp_path / f"{NAME}\nforged line"
    with (
        Peer(directory, credentials=credentials_path, model={"w": np.ones(1)}, listen=None),
        pytest.raises(PushsumError) as caught,
    ):
        Peer(directory, credentials=credentials_path, listen=None)
    assert ESCAPED_NAME in str(caught.value)
    assert ESCAPED_NAME in caplog.text
    assert all(message.isprintable() for message in caplog.messages)


def test_ordinary_text_in_any_script_is_unchanged():
    text = "größe\u00a0क्\u200dष 😀"
    assert escape_controls(text) == text
