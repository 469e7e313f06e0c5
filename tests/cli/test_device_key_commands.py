"""Enrollment and renewal with a device-held key, by commands alone, on running peers."""

import json
import shutil
import subprocess
from pathlib import Path

import pytest

from pushsum import Client, Peer
from pushsum.tensors.safetensors_io import write_safetensors
from tests.peer.support import create_model, wait_for_average

# As in docs/security.md.
OPENSSL_COMMAND = (
    "openssl req -new -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc -subj /CN=tablet "
    "-keyout tablet.key -out tablet.csr"
)


@pytest.mark.parametrize("tool", ["pushsum", "openssl"])
def test_a_device_enrolls_renews_with_a_new_key_and_resumes_after_a_kill(
    tool, swarm, run_command, start_command, tmp_path, monkeypatch
):
    def install_new_key(issuing_command):
        Path("tablet.key").unlink(missing_ok=True)
        if tool == "openssl":
            subprocess.run(OPENSSL_COMMAND.split(), check=True)
        else:
            run_command("request", "tablet")
        run_command(issuing_command, swarm.directory, "tablet", "--request", "tablet.csr")
        assert "PRIVATE KEY" not in Path("tablet.csr").read_text() + Path("tablet.certificate").read_text()
        run_command("install", "tablet.certificate")

    def start_tablet():
        options = ("--credentials", "tablet.credentials", "--model", "model", "--dial-only", "--seed", laptop.address)
        process = start_command("peer", "tablet", *options)
        return process, Client(json.loads(process.stdout.readline())["socket_path"])

    if tool == "openssl" and not shutil.which(tool):
        pytest.skip("the openssl command is not installed")
    monkeypatch.chdir(tmp_path)
    write_safetensors("model", create_model(3))
    install_new_key("enroll")
    with Peer("laptop", credentials=swarm.enroll_device(), model=create_model(1), listen="127.0.0.1:0") as laptop:
        process, tablet = start_tablet()
        wait_for_average([laptop, tablet], 2)
        install_new_key("renew")
        tablet.submit_update(create_model(2), update_id="one")
        process.kill()
        process.wait()
        wait_for_average([laptop, start_tablet()[1]], 3)
