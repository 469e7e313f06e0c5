"""The operator's commands against real `pushsum peer` processes."""

import json
import shutil
import signal
import subprocess
import sys
from dataclasses import replace

import httpx
import ml_dtypes
import numpy as np
import pytest
import safetensors.numpy

from pushsum import Client, PeerUnavailableError, read_holdings
from pushsum.peer.holdings import read_ledger_report
from tests.peer.support import wait_until


@pytest.fixture
def start_peer(start_command, swarm, tmp_path):
    """Return a function that starts or resumes the peer `name`, and returns its process and its ready line."""

    def start_named_peer(name, *options, model=None):
        credentials_path = swarm.directory / f"{name}.credentials"
        if not credentials_path.exists():
            swarm.enroll_device(name)
        if model:
            safetensors.numpy.save_file(model, tmp_path / f"{name}.safetensors")
            options += ("--model", tmp_path / f"{name}.safetensors")
        process = start_command(
            "peer", tmp_path / name, "--credentials", credentials_path, "--listen", "127.0.0.1:0", *options
        )
        return process, json.loads(process.stdout.readline())

    return start_named_peer


def test_two_peers_average_and_hand_over(start_peer, run_command, credentials_path, tmp_path):
    _, first = start_peer("first", "--weight", 3, model={"a": np.zeros(4, np.float32)})
    process, second = start_peer("second", "--seed", first["address"], model={"a": np.full(4, 4, np.float32)})
    safetensors.numpy.save_file({"a": np.full(4, 4.0)}, tmp_path / "delta")
    submit_arguments = ("submit", second["socket_path"], tmp_path / "delta", "--update-id", "one")
    assert run_command(*submit_arguments) | {"is_final": True} == run_command(*submit_arguments) | {"is_final": True}
    wait_until(lambda: np.allclose(Client(first["socket_path"]).get_estimate().tensors["a"], 2, rtol=1e-4))
    assert run_command("export", first["socket_path"], tmp_path / "estimate", "--wait")["is_current"]
    np.testing.assert_allclose(safetensors.numpy.load_file(tmp_path / "estimate")["a"], 2, rtol=1e-3)

    network_options = ("--credentials", credentials_path, "--seed", first["address"])
    report = run_command("audit", *network_options)
    assert (report["peer_count"], report["live_weight"], report["is_balanced"]) == (2, 4, True)
    run_command("suspend", second["socket_path"])
    assert process.wait() == 0
    report = run_command("audit", tmp_path / "second", *network_options)
    assert (report["peer_count"], report["live_weight"], report["departed_weight"]) == (2, 4, 0)

    process, _ = start_peer("second")
    run_command("leave", second["socket_path"])
    assert process.wait() == 0
    report = run_command("audit", *network_options)
    assert [report[f"{name}_weight"] for name in ("joined", "live", "departed", "averaged")] == [4, 3, 1, 4]
    np.testing.assert_allclose(Client(first["socket_path"]).get_estimate().tensors["a"], 2, rtol=1e-4)
    assert "cannot leave" in run_command("leave", first["socket_path"], "--timeout-s", 0.2, exit_code=1)["message"]


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGINT])
def test_signal_during_a_transfer_is_a_clean_exit(start_peer, run_command, tmp_path, signal_number):
    generator = np.random.default_rng(0)
    models = [{"a": generator.standard_normal(300_000, np.float32)} for _ in range(2)]
    # At this bandwidth the first payload needs several seconds, so the signal arrives during it.
    shaping_options = ("--bandwidth-bits-per-s", 200_000)
    first_process, first = start_peer("first", *shaping_options, model=models[0])
    second_process, _ = start_peer("second", "--seed", first["address"], *shaping_options, model=models[1])
    client = Client(first["socket_path"])
    wait_until(lambda: max(client.get_status().counters[f"bytes_{way}"] for way in ("sent", "received")) > 20_000)
    for process in (first_process, second_process):
        process.send_signal(signal_number)
        assert process.wait() == 0
        entries = [json.loads(line) for line in process.stderr]
        problems = [(each["level"], each["message"].split(": ")[0]) for each in entries if each["level"] != "info"]
        # The second peer outlives its seed, and may report that once.
        allowed = [("warning", f"Cannot reach seed {first['address']}")] if process is second_process else []
        assert len(entries) > len(problems) and problems in ([], allowed)
    assert not list(tmp_path.glob("*.sock"))
    assert run_command("audit", tmp_path / "first", tmp_path / "second")["live_weight"] == 2


def test_sigterm_while_waiting_to_adopt_is_a_clean_exit(start_command, credentials_path, tmp_path, unreachable_address):
    safetensors.numpy.save_file({"a": np.ones(2)}, tmp_path / "model")
    options = (
        "--model",
        tmp_path / "model",
        "--adopt",
        "--dial-only",
        "--seed",
        unreachable_address,
        "--join-timeout-s",
        "inf",
    )
    process = start_command("peer", tmp_path / "data", "--credentials", credentials_path, *options)
    assert "opened" in json.loads(process.stderr.readline())["message"]
    process.terminate()
    assert process.wait() == 0


def test_client_and_watch_outlive_a_killed_peer(start_peer, start_command, tmp_path):
    model = {"a": np.ones(3, ml_dtypes.bfloat16), "steps": np.array(7)}
    process, ready = start_peer("phone", model=model)
    client = Client(ready["socket_path"])
    receipt = client.submit_update(model, update_id="one")
    lines = map(json.loads, start_command("status", ready["socket_path"], "--watch", "--interval-s", 0.02).stdout)
    assert next(lines)["update_count"] == 1
    process.kill()
    assert next(line for line in lines if "error_type" in line)["error_type"] == "PeerUnavailableError"
    with pytest.raises(PeerUnavailableError):
        client.get_status()
    assert read_holdings(tmp_path / "phone").mass["steps"] == 14
    start_peer("phone")
    assert next(line for line in lines if "phase" in line)["update_count"] == 1
    assert client.get_receipt("one") == receipt
    tensors = client.get_estimate().tensors
    assert (tensors["a"].dtype, tensors["a"].tolist(), tensors["steps"].shape) == (ml_dtypes.bfloat16, [2] * 3, ())


def test_second_peer_on_a_live_socket_is_refused_before_it_joins(start_peer, tmp_path):
    _, first = start_peer("first", model={"a": np.ones(1)})
    process, error = start_peer("second", "--socket", first["socket_path"], model={"a": np.ones(1)})
    assert (process.wait(), "already listening" in error["message"]) == (1, True)
    assert not (tmp_path / "second").exists()
    assert Client(first["socket_path"]).get_status().weight == 1


def test_metrics_port_serves_only_metrics(start_peer):
    _, ready = start_peer("phone", "--metrics-listen", "127.0.0.1:0", model={"a": np.ones(1)})
    with httpx.Client(base_url=f"http://{ready['metrics_address']}", trust_env=False) as client:
        assert "pushsum_weight 1.0" in client.get("/metrics").text
        assert client.get("/v1/estimate").status_code == client.post("/v1/leave").status_code == 404


def test_revoke_reaches_a_running_peer(start_peer, run_command, swarm):
    _, ready = start_peer("phone", model={"a": np.ones(1)})
    stolen_path = swarm.enroll_device("stolen")
    audit_arguments = ("audit", "--credentials", stolen_path, "--seed", ready["address"])
    assert run_command(*audit_arguments)["peer_count"] == 1
    assert run_command("revoke", swarm.directory, "stolen", "--socket", ready["socket_path"])["is_installed"]
    assert "(stolen) is revoked" in run_command(*audit_arguments, exit_code=1)["message"]


def test_audit_counts_a_clone_once_and_exits_with_code_3_on_a_mismatch(start_peer, run_command, tmp_path, monkeypatch):
    process, _ = start_peer("phone", model={"a": np.ones(1)})
    process.terminate()
    process.wait()
    assert run_command("audit", tmp_path / "phone")["is_balanced"]
    shutil.copytree(tmp_path / "phone", tmp_path / "clone")
    report = run_command("audit", tmp_path / "phone", tmp_path / "clone")
    assert (report["is_balanced"], report["joined_weight"], report["live_weight"]) == (True, 1, 1)
    reports = [replace(read_ledger_report(tmp_path / "phone"), joined_weight=2 * 2**64)]
    monkeypatch.setattr("pushsum.cli.audit.read_swarm_reports", lambda *_: reports)
    assert run_command("audit", tmp_path / "phone", exit_code=3)["mismatches"]


def test_running_peer_imports_no_tool_library(credentials_path, tmp_path):
    script = """
import sys
before = set(sys.modules)
import numpy, pushsum, pushsum.cli.main, pushsum.cli.peer
with pushsum.Peer(sys.argv[1], credentials=sys.argv[2], model={"a": numpy.ones(2)}, listen="127.0.0.1:0") as peer:
    peer.submit_update(peer.get_estimate().tensors, update_id="one")
modules = [module for name, module in sys.modules.items() if name not in before and getattr(module, "__spec__", None)]
imported = {module.__spec__.name.partition(".")[0] for module in modules}
print(*(name for name in imported - sys.stdlib_module_names if not name.startswith("_sysconfigdata")))
"""
    output = subprocess.check_output([sys.executable, "-c", script, tmp_path / "data", credentials_path], text=True)
    assert set(output.split()) == {"click", "h11", "numpy", "pushsum", "xxhash"}


def test_help_imports_no_subcommand():
    result = subprocess.run([sys.executable, "-X", "importtime", "-m", "pushsum", "-h"], capture_output=True, text=True)
    assert "enroll" in result.stdout
    assert "numpy" not in result.stderr
