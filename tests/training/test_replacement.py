"""A replacement of the weights can undo this peer's unsubmitted progress, and nothing else."""

import copy
import pickle

import numpy as np
import pytest

from pushsum import PeerStateError
from tests.training.torch_support import copy_state, nn, shift_parameters, torch


@pytest.fixture
def module():
    module = nn.Sequential(nn.Linear(1, 1, bias=False))
    nn.init.zeros_(module[0].weight)
    return module


@pytest.fixture
def trainer(join_trainer, module):
    """A trainer whose estimate is 5, with an unsubmitted progress of 1."""
    trainer = join_trainer(module)
    trainer.peer.submit_update({"0.weight": np.full((1, 1), 5.0)}, update_id="remote")
    trainer.synchronize()
    shift_parameters(module, 1)
    trainer.step()
    return trainer


def load_value(module, value, **arguments):
    module.load_state_dict(dict.fromkeys(module.state_dict(), torch.full((1, 1), float(value))), **arguments)


def synchronize_value(trainer):
    assert trainer.synchronize()
    return trainer.peer.get_estimate().tensors["0.weight"].item()


@pytest.mark.parametrize(("values", "expected"), [([0], 5), ([5.5], 5.5), ([9], 6), ([0, 6], 6)])
@pytest.mark.parametrize("later_progress", [0, 2])
@pytest.mark.parametrize("method", ["module", "submodule", "assign", "block"])
def test_a_replacement_only_reduces_the_own_progress(trainer, module, values, expected, later_progress, method):
    for value in values:
        if method == "block":
            with trainer.replace_weights():
                module[0].weight.data.fill_(value)
        else:
            load_value(module[0] if method == "submodule" else module, value, assign=method == "assign")
    if later_progress:
        shift_parameters(module, later_progress)
        trainer.step()
    assert synchronize_value(trainer) == expected + later_progress
    assert trainer.counters["weight_replacements"] == (values[-1] != 6)


def test_a_checkpoint_undoes_a_step_that_produced_nan(trainer, module):
    shift_parameters(module, np.nan)
    load_value(module, 3)
    trainer.step()
    assert synchronize_value(trainer) == 5


def test_a_loop_that_loads_each_step_is_training(join_trainer, module):
    trainer = join_trainer(module)
    for value in (1, 2, 3):
        load_value(module, value)
        trainer.step()
    assert synchronize_value(trainer) == 3


def test_a_checkpoint_that_is_loaded_after_the_join_is_not_submitted(join_trainer, module):
    trainer = join_trainer(module)
    load_value(module, -7)
    shift_parameters(module, 1)
    trainer.step()
    assert synchronize_value(trainer) == 1


def test_copies_of_the_module_load_without_affecting_the_trainer(trainer, module):
    for duplicate in (copy.deepcopy(module), pickle.loads(pickle.dumps(module))):
        load_value(duplicate, 0)
        assert copy_state(duplicate) == {"0.weight": 0}
    assert synchronize_value(trainer) == 6
    trainer.close()
    assert b"pushsum" not in pickle.dumps(module)


def test_a_step_inside_a_replacement_is_refused(trainer):
    with trainer.replace_weights(), pytest.raises(PeerStateError, match="replace_weights"):
        trainer.step()
