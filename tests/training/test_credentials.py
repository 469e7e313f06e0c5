"""A trainer stops once its peer's certificate is revoked or has expired."""

import time

import numpy as np
import pytest

from pushsum import CredentialsError, Trainer
from pushsum.identity.authority import open_authority
from pushsum.identity.credentials import load_credentials
from tests.peer.support import wait_until


def test_only_the_revoked_trainer_raises(swarm, credentials_path, join_trainer):
    seed = join_trainer({"w": np.zeros(1)}, trainer_class=Trainer)
    trainer = join_trainer(
        {"w": np.zeros(1)}, trainer_class=Trainer, seed=seed, credentials=credentials_path, listen=None
    )
    with open_authority(swarm.directory) as authority:
        seed.peer.install_revocation_list(authority.revoke_devices([load_credentials(credentials_path).name]).data)
    with pytest.raises(CredentialsError, match=r"this peer's certificate .* is revoked"):
        wait_until(trainer.step)
    with pytest.raises(CredentialsError, match="revoked"):
        trainer.synchronize()
    seed.step()
    assert seed.peer.get_status().credentials_error is None


def test_an_expired_trainer_saves_its_progress_and_raises(join_trainer, monkeypatch):
    trainer, get_time = join_trainer(model := {"w": np.zeros(1)}, trainer_class=Trainer), time.time
    monkeypatch.setattr(time, "time", lambda: get_time() + 400 * 86400)
    model["w"] += 1
    with pytest.raises(CredentialsError, match="expired"):
        trainer.synchronize()
    assert trainer.peer.get_estimate().tensors["w"] == 1
