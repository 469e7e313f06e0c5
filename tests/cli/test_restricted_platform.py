"""The commands on an emulated system that has every restriction of Android, iOS and macOS at once."""

import json
import os

import numpy as np

from pushsum.tensors.safetensors_io import read_safetensors, write_safetensors

SITE_CUSTOMIZATION = """
import errno, os, sys, tempfile

del os.pwritev, os.preadv, os.sched_getaffinity
tempfile._candidate_tempdir_list = list

def restrict(event, arguments):
    is_forbidden = event in ("os.link", "os.chmod", "os.fork", "subprocess.Popen")
    if is_forbidden or (event == "open" and str(arguments[0]).startswith("/proc")):
        raise PermissionError(errno.EPERM, f"{event} is not permitted")
    if event in ("socket.bind", "socket.connect") and isinstance(arguments[1], str):
        if len(arguments[1]) > 103 or arguments[1].startswith("/proc"):
            raise OSError("AF_UNIX path is too long or absent")

sys.addaudithook(restrict)
os.path.isdir = lambda path, isdir=os.path.isdir: not str(path).startswith("/proc") and isdir(path)
if sys.orig_argv[3] not in ("init", "request", "enroll", "revoke"):
    sys.modules.update(dict.fromkeys(["cryptography", "jinja2", "matplotlib", "ml_dtypes", "psutil", "pydantic"]))
"""


def test_life_cycle_of_a_peer(start_command, tmp_path, monkeypatch):
    def run_process(*arguments, exit_code=0):
        process = start_command(*arguments)
        output, errors = process.communicate()
        assert process.returncode == exit_code, errors
        return json.loads(output)

    (tmp_path / "sitecustomize.py").write_text(SITE_CUSTOMIZATION)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    directory = tmp_path / ("directory" * 12)
    directory.mkdir()
    monkeypatch.chdir(directory)
    write_safetensors("model", {"w": np.ones(3)})
    run_process("init", "swarm", "--round-period-s", 0.05)
    run_process("request", "phone")
    run_process("enroll", "swarm", "phone", "--request", "phone.csr")
    run_process("install", "phone.certificate")
    assert "needs the package 'cryptography'" in start_command("renew", "swarm", "phone").communicate()[1]
    peer_arguments = ["peer", "data", "--credentials", "phone.credentials", "--model", "model", "--dial-only"]

    peer = start_command(*peer_arguments)
    assert "pid" in peer.stdout.readline(), peer.stderr.read()
    assert {path.stat().st_mode & 0o077 for path in directory.rglob("*")} == {0}
    assert "already listening" in run_process(*peer_arguments, exit_code=1)["message"]
    run_process("submit", "data.sock", "model", "--update-id", "one")
    peer.kill()
    peer.wait()

    peer = start_command(*peer_arguments)
    assert "pid" in peer.stdout.readline(), peer.stderr.read()
    assert run_process("status", "data.sock")["update_count"] == 1
    run_process("export", "data.sock", "estimate", "--wait")
    np.testing.assert_allclose(read_safetensors("estimate")["w"], 2, rtol=1e-3)
    run_process("revoke", "swarm", "phone", "--socket", "data.sock")
    peer.terminate()
    assert peer.wait() == 0
    assert run_process("audit", "data")["is_balanced"]
    assert "(phone) is revoked" in run_process(*peer_arguments, exit_code=1)["message"]
