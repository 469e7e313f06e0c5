"""`publish` reads, and `export --template` writes, the checkpoints that frameworks save."""

import json

import numpy as np
import pytest

import pushsum
from pushsum.tensors.checkpoints import read_checkpoint
from pushsum.tensors.safetensors_io import write_safetensors
from tests.training.checkpoint_support import MODULE_FACTORIES, create_module, save_checkpoint


@pytest.mark.parametrize("kind", MODULE_FACTORIES)
def test_a_checkpoint_is_published_and_exported_exactly(
    kind, start_command, run_command, swarm, credentials_path, tmp_path, monkeypatch
):
    monkeypatch.chdir(tmp_path)
    old_module, new_module = create_module(kind, seed=1), create_module(kind, seed=2)
    write_safetensors("shared", pushsum.TorchTrainer.get_shared_tensors(old_module))
    process = start_command("peer", "data", "--credentials", credentials_path, "--dial-only", "--model", "shared")
    old_path, new_path = save_checkpoint(old_module, tmp_path / "old"), save_checkpoint(new_module, tmp_path / "new")
    assert json.loads(process.stdout.readline())["pid"]

    run_command("publish", swarm.directory, new_path, "--socket", "data.sock", *["--omit=0"] * (kind == "frozen"))
    estimate = pushsum.Client("data.sock").wait_for_estimate()
    np.testing.assert_equal(estimate.tensors, pushsum.TorchTrainer.get_shared_tensors(new_module))

    run_command("export", "data.sock", "export", "--template", old_path)
    actual, expected = read_checkpoint(tmp_path / "export"), read_checkpoint(new_path)
    assert actual.keys() == expected.keys()
    for name, values in expected.items():
        assert (actual[name].dtype, actual[name].tobytes()) == (values.dtype, values.tobytes()), name
