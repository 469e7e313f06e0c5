"""Helpers for the PyTorch tests. Importing this module skips the test module if PyTorch is missing."""

import pytest

torch = pytest.importorskip("torch")
torch.set_num_threads(1)
nn = torch.nn


def create_module(seed=0):
    torch.manual_seed(seed)
    return nn.Sequential(nn.Linear(4, 4), nn.Linear(4, 1))


def shift_parameters(module, offset):
    with torch.no_grad():
        for parameter in module.parameters():
            if parameter.requires_grad:
                parameter += offset


def copy_state(module):
    return {name: tensor.clone() for name, tensor in module.state_dict().items()}
