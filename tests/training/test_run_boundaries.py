"""The steps and the weight of a trainer that resumes, is throttled or stops."""

from dataclasses import replace

import numpy as np
import pytest

import pushsum


def patch_status(patch, peer, **fields):
    get_status = peer.get_status
    patch.setattr(peer, "get_status", lambda: replace(get_status(), **fields))


def test_an_interval_that_misses_a_burst_counts_beside_an_unpublished_update(join_trainer, monkeypatch):
    trainer = join_trainer(model := {"w": np.ones(4)}, trainer_class=pushsum.Trainer)
    trainer.interrupt()
    patch_status(monkeypatch, trainer.peer, contact_count=1)
    for is_throttled in (False, True):
        with monkeypatch.context() as patch:
            patch_status(patch, trainer.peer, settled_update_index=0, is_throttled=is_throttled)
            model["w"] += 1
            assert trainer.synchronize() != is_throttled
    assert trainer.synchronize()
    assert trainer.peer.get_estimate().tensors["w"] == pytest.approx(3)
