import json
import os
import signal
import subprocess
import sys
import tempfile

import psutil
import pytest
from click.testing import CliRunner

from pushsum.cli.main import main

COMMAND = [sys.executable, "-m", "pushsum", "demo"]


def test_the_demo_trains_on_text_files_and_converges(tmp_path):
    for index, animal in enumerate(["cat", "dog", "<b>fox</b>"]):
        (tmp_path / f"{animal[:3].strip('<>')}.txt").write_text(f"The {animal} sat on mat {index}. " * 50 * (index + 1))
    report_path = tmp_path / "report.html"
    arguments = ["--text", tmp_path, "--rounds", "20", "--report", report_path, "--json"]
    result = json.loads(subprocess.run(COMMAND + arguments, stdout=subprocess.PIPE, check=True).stdout)
    assert (result["peer_count"], result["kill_count"], result["weight_error"]) == (3, 2, 0)
    assert result["error"] <= 1e-3
    assert result["final_loss"] < result["initial_loss"] / 2
    assert "Held-out loss" in report_path.read_text(encoding="utf-8")


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM])
def test_an_interrupted_demo_leaves_nothing_behind(signal_number):
    # Not tmp_path, which can exceed the length limit of a Unix socket path.
    with (
        tempfile.TemporaryDirectory() as directory,
        subprocess.Popen(
            [*COMMAND, "--peers", "2"], stderr=subprocess.PIPE, text=True, env=os.environ | {"TMPDIR": directory}
        ) as process,
    ):
        assert "training" in process.stderr.readline()
        children = psutil.Process(process.pid).children(recursive=True)
        process.send_signal(signal_number)
        assert "Traceback" not in process.stderr.read()
        assert process.wait() == 1
        assert len(children) >= 2
        assert not psutil.wait_procs(children, timeout=30)[1]
        assert not os.listdir(directory)


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (["--text", "missing"], "missing: cannot list"),
        (["--text", "."], "short.txt: has 2 tokens"),
        (["--text", ".", "--peers", "2"], "has 1 .txt files"),
        (["--report", "missing/report.html"], "does not exist"),
    ],
)
def test_bad_input_is_refused_before_any_peer_starts(tmp_path, monkeypatch, arguments, message):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "short.txt").write_text("two words")
    result = CliRunner().invoke(main, ["demo", *arguments])
    assert result.exit_code == 1
    assert message in result.output
