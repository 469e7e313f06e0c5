"""Settings that a peer has refused do not spread through later credentials."""

import shutil

from pushsum import sign_settings
from pushsum.peer.config import PeerConfig
from tests.peer.support import create_model, serve_in_thread


def test_a_refused_configure_keeps_the_previous_signed_settings(run_command, swarm, credentials_path, tmp_path):
    backup = shutil.copytree(swarm.directory, tmp_path / "backup")
    expected = (backup / "settings.signed").read_bytes()
    (backup / "swarm.toml").write_text("min_cohort_count = 12")
    config = PeerConfig(tmp_path / "data", credentials_path, create_model(0), listen=None)
    with serve_in_thread(config, tmp_path / "sock") as client:
        client.install_settings(sign_settings(swarm.directory, number=2))
        assert "--number 3" in run_command("configure", backup, "--socket", tmp_path / "sock", exit_code=1)["message"]
    assert (backup / "settings.signed").read_bytes() == expected
