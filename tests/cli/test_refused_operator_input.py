"""Commands refuse input that would destroy a key, falsify a result or stop peers."""

import base64
import signal
import subprocess
import sys
import tomllib
from pathlib import Path

import numpy as np
import pytest

from pushsum import InvalidInputError, Peer, sign_settings
from pushsum.base.private_files import remove_abandoned_writes, write_private_file
from pushsum.settings import SwarmSettings
from pushsum.tensors.safetensors_io import write_safetensors

MODEL = {"w": np.ones(3)}
KILLED_WRITE_SCRIPT = """
import os, signal, numpy
from pushsum.tensors.safetensors_io import write_safetensors

os.replace = lambda *_: signal.raise_signal(signal.SIGKILL)
write_safetensors("model", {"w": numpy.ones(3)})
"""


@pytest.fixture(autouse=True)
def enter_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def open_peer(name):
    return Peer(f"{name}-data", credentials=f"{name}.credentials", model=MODEL, listen=None)


@pytest.mark.parametrize("path", [Path("swarm/authority.pem"), Path("a.credentials")])
def test_export_does_not_overwrite_a_key(run_command, path):
    run_command("init", "swarm")
    run_command("enroll", "swarm", "a")
    assert "keys are never overwritten" in str(run_command("export", "a.sock", path, "--overwrite", exit_code=1))


def test_an_export_deletes_the_temporary_file_of_a_killed_one(tmp_path):
    assert subprocess.run([sys.executable, "-c", KILLED_WRITE_SCRIPT], check=False).returncode == -signal.SIGKILL
    assert len(list(tmp_path.iterdir())) == 1
    write_safetensors("model", MODEL)
    assert [each.name for each in tmp_path.iterdir()] == ["model"]


def test_the_temporary_file_of_a_running_write_is_kept(tmp_path):
    def generate_buffers():
        yield bytes(2**20)
        remove_abandoned_writes(tmp_path / "model")

    write_private_file(tmp_path / "model", generate_buffers())
    assert (tmp_path / "model").stat().st_size == 2**20


def test_audit_refuses_a_directory_of_another_swarm(run_command, unreachable_address):
    for name in "ab":
        run_command("init", name)
        run_command("enroll", name, name)
        open_peer(name).close()
    for arguments in (["a-data"], ["--credentials", "a.credentials", "--seed", unreachable_address]):
        assert "b-data belongs to swarm" in str(run_command("audit", *arguments, "b-data", exit_code=1))


@pytest.mark.parametrize("key", ["revocation_list", "signed_settings"])
def test_install_keeps_the_credentials_if_a_document_is_damaged(run_command, key):
    run_command("init", "swarm")
    run_command("request", "a")
    run_command("enroll", "swarm", "a", "--request", "a.csr")
    run_command("install", "a.certificate")
    credentials, text = Path("a.credentials").read_bytes(), Path("a.certificate").read_text()
    data = bytearray(base64.b64decode(encoded := tomllib.loads(text)[key]))
    data[-1] ^= 1
    Path("a.certificate").write_text(text.replace(encoded, base64.b64encode(data).decode()))
    assert "is not signed by the authority" in str(run_command("install", "a.certificate", exit_code=1))
    assert Path("a.credentials").read_bytes() == credentials


@pytest.mark.parametrize(
    ("name", "value"),
    [
        ("agreement_tolerance", 1e-9),
        ("round_period_s", 1e-300),
        ("round_period_s", 1e308),
        pytest.param("min_cohort_count", 10**309, id="min_cohort_count"),
        pytest.param("metrics_window_s", 10**309, id="metrics_window_s"),
    ],
)
def test_a_setting_that_peers_cannot_honor_is_not_signed(run_command, name, value):
    assert f"{name} must be" in str(run_command("init", "swarm", f"--{name.replace('_', '-')}", value, exit_code=1))
    run_command("init", "swarm")
    Path("swarm/swarm.toml").write_text(f"{name} = {value}")
    with pytest.raises(InvalidInputError, match=f"{name} must be"):
        sign_settings("swarm")


@pytest.mark.parametrize("option", ["--agreement-tolerance=1e-9", "--relay-bytes-per-parameter=1e308"])
def test_extreme_settings_that_are_already_signed_keep_working(run_command, monkeypatch, option):
    with monkeypatch.context() as patch:
        patch.setattr(SwarmSettings, "check_signable", lambda _: None)
        run_command("init", "swarm", option)
    run_command("enroll", "swarm", "a")
    with open_peer("a") as peer:
        receipt = peer.submit_update(MODEL, update_id="1")
        assert peer.wait_for_estimate(mixed_after=receipt).tensors["w"].tolist() == [2, 2, 2]


def test_publish_refuses_an_added_layer(run_command):
    run_command("init", "swarm")
    write_safetensors("export", MODEL)
    write_safetensors("checkpoint", MODEL | {"added": np.ones(3)})
    arguments = ("publish", "swarm", "checkpoint", "--schema-from", "export")
    assert "does not average: 'added'" in run_command(*arguments, exit_code=1)["message"]
    assert "--omit 'w' matches no" in run_command(*arguments, "--omit=added", "--omit=w", exit_code=1)["message"]
    result = run_command(*arguments, "--omit=add*")
    assert (result["number"], result["omitted_names"]) == (1, ["added"])
