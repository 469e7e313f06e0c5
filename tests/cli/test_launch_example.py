"""The operator's scripted launch, on real processes."""

import contextlib
import json
import os
import signal
import subprocess
import sys
from pathlib import Path

ROOT = Path(__file__).parents[2]


def test_a_faulty_phone_is_revoked_and_training_resumes_from_the_best_checkpoint(tmp_path):
    command = [sys.executable, ROOT / "examples/launch/launch.py", tmp_path / "launch"]
    environment = os.environ | {"PYTHONPATH": str(ROOT / "src"), "OPENBLAS_NUM_THREADS": "1"}
    with subprocess.Popen(command, stdout=subprocess.PIPE, env=environment, start_new_session=True) as process:
        try:
            output, _ = process.communicate()
        finally:
            # A script that is interrupted leaves its servers running.
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
    assert process.returncode == 0
    summary = json.loads(output)
    assert summary["final_loss"] < summary["restored_loss"] <= summary["best_loss"] < summary["faulty_loss"]
    assert summary["states"] == {
        "peer-1": "member",
        "peer-2": "member",
        "phone-1": "trainer",
        "phone-2": "revoked",
        "phone-3": "trainer",
    }
    assert "Held-out loss" in (tmp_path / "launch/watch/report.html").read_text()
