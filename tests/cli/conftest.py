import json
import subprocess
import sys

import pytest
from click.testing import CliRunner

from pushsum.cli.main import main


@pytest.fixture
def run_command():
    """Return a function that runs a command with --json in this process, and returns the object that it prints."""

    def run_json_command(*arguments, exit_code=0):
        result = CliRunner().invoke(main, [*map(str, arguments), "--json"], catch_exceptions=False)
        assert result.exit_code == exit_code, result.output
        return json.loads(result.stdout)

    return run_json_command


@pytest.fixture
def start_command():
    """Return a function that starts a command with --json in a new process, which is killed after the test."""
    processes = []

    def start_process(*arguments):
        command = [sys.executable, "-m", "pushsum", *map(str, arguments), "--json"]
        processes.append(subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True))
        return processes[-1]

    yield start_process
    for process in processes:
        with process:
            process.kill()
