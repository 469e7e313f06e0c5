"""Runs the examples in README.md and docs/.

A page's `bash` blocks form one script and its `python` blocks another. They run in that order, in a temporary
directory that holds a swarm in `swarm/`, `phone.credentials` and `laptop.credentials`. Blocks in other languages,
`sh` included, do not run. `<!-- no-test -->` on the line before a block skips it, and a `<!-- test-setup` comment
holds Python code that runs but is not shown.
"""

import contextlib
import os
import re
import signal
import subprocess
import sys
from dataclasses import fields
from pathlib import Path

import click
import pytest

from pushsum.cli.main import COMMAND_SUMMARIES, main
from pushsum.identity.authority import create_swarm, enroll_device
from pushsum.settings import SwarmSettings

ROOT = Path(__file__).parents[1]
PAGES = {str(path.relative_to(ROOT)): path.read_text("utf-8") for path in [ROOT / "README.md", *ROOT.glob("docs/*.md")]}
BLOCK_PATTERN = re.compile(
    r"^<!-- test-setup\n(?P<setup>.*?)^-->|^(?P<skip><!-- no-test -->\n)?```(?P<language>\w*)\n(?P<code>.*?)^```",
    re.MULTILINE | re.DOTALL,
)
INTERPRETERS = {"bash": ["bash", "-euo", "pipefail"], "python": [sys.executable]}


def extract_scripts(text):
    scripts = dict.fromkeys(INTERPRETERS, "")
    for block in BLOCK_PATTERN.finditer(text):
        if block["setup"]:
            scripts["python"] += block["setup"]
        elif block["language"] in scripts and not block["skip"]:
            scripts[block["language"]] += block["code"]
    return {language: script for language, script in scripts.items() if script}


@pytest.fixture
def example_environment(tmp_path_factory):
    """Return an environment whose `pushsum` and `python` use the interpreter and the sources under test."""
    directory = tmp_path_factory.mktemp("bin")
    for name, arguments in (("python", ""), ("pushsum", "-m pushsum")):
        (directory / name).write_text(f'#!/bin/sh\nexec "{sys.executable}" {arguments} "$@"\n')
        (directory / name).chmod(0o755)
    return os.environ | {"PATH": f"{directory}:{os.environ['PATH']}", "PYTHONPATH": str(ROOT / "src")}


@pytest.mark.parametrize("page", sorted(page for page, text in PAGES.items() if extract_scripts(text)))
def test_examples_run(page, tmp_path, example_environment):
    # At these short rounds, the default limit would make an estimate stale after 2 s.
    create_swarm(tmp_path / "swarm", SwarmSettings(round_period_s=0.05, staleness_limit_rounds=10_000))
    for name in ("phone", "laptop"):
        enroll_device(tmp_path / "swarm", name, tmp_path / f"{name}.credentials")
    (tmp_path / "examples").symlink_to(ROOT / "examples")
    for language, script in extract_scripts(PAGES[page]).items():
        script_path = tmp_path / f"example.{language}"
        script_path.write_text(script, "utf-8")
        command = [*INTERPRETERS[language], script_path]
        process = subprocess.Popen(command, cwd=tmp_path, env=example_environment, start_new_session=True)
        try:
            assert process.wait() == 0, f"the {language} examples in {page} failed"
        finally:
            # Examples may leave peers running in the background.
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)


@pytest.mark.parametrize("page", sorted(PAGES))
def test_relative_links_resolve(page):
    targets = re.findall(r"\]\((?!\w+:|#)([^)#\s]+)", BLOCK_PATTERN.sub("", PAGES[page]))
    assert [target for target in targets if not ((ROOT / page).parent / target).exists()] == []


@pytest.mark.parametrize("page", sorted(PAGES))
def test_links_to_sections_resolve(page):
    def list_anchors(path):
        headings = re.findall(r"^#+ (.*)", BLOCK_PATTERN.sub("", path.read_text("utf-8")), re.MULTILINE)
        return [re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings]

    page_path = ROOT / page
    links = re.findall(r"\]\((?!\w+:)([^)#\s]*)#([^)]+)", BLOCK_PATTERN.sub("", PAGES[page]))
    assert [link for link in links if link[1] not in list_anchors(page_path.parent / (link[0] or page_path.name))] == []


def test_every_setting_is_documented():
    assert [field.name for field in fields(SwarmSettings) if f"`{field.name}`" not in PAGES["docs/cli.md"]] == []


@pytest.mark.parametrize("name", COMMAND_SUMMARIES)
def test_every_command_is_documented_and_takes_json(name):
    command = main.get_command(click.Context(main), name)
    assert any("--json" in parameter.opts for parameter in command.params)
    assert f"pushsum {name}" in PAGES["docs/cli.md"]
