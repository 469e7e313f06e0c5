"""A tensor that the swarm does not average is never trained silently."""

import numpy as np
import pytest

import pushsum
from pushsum import InvalidInputError
from tests.peer.support import wait_until
from tests.training.torch_support import copy_state, create_module, nn, shift_parameters, torch


def create_frozen_module(seed=0):
    module = create_module(seed)
    module[0].requires_grad_(False)
    return module


def unfreeze_layer(module):
    module[0].requires_grad_(True)


def train_and_freeze_again(module):
    module[0].weight.data += 1


def add_layer(module):
    module.append(nn.Linear(1, 1))


def resize_layer(module):
    module[1] = nn.Linear(4, 2)


def remove_layer(module):
    del module[1]


@pytest.mark.parametrize(
    ("change_module", "name"),
    [
        (unfreeze_layer, "0.weight"),
        (train_and_freeze_again, "0.weight"),
        (add_layer, "2.weight"),
        (resize_layer, "1.bias"),
        (remove_layer, "1.weight"),
    ],
)
def test_a_change_that_cannot_mix_is_refused_and_nothing_is_submitted(join_trainer, change_module, name):
    module = create_frozen_module()
    trainer = join_trainer(module, settings=pushsum.TrainerSettings(steps_per_update=1))
    change_module(module)
    shift_parameters(module, 1)
    expected_state = copy_state(module)
    for submit_progress in (trainer.step, trainer.synchronize):
        with pytest.raises(InvalidInputError, match=f"'{name}'"):
            submit_progress()
    assert trainer.peer.get_status().update_count == 0
    torch.testing.assert_close(copy_state(module), expected_state, rtol=0, atol=0)


def test_an_untied_array_is_refused(join_trainer):
    model = dict.fromkeys("ab", np.zeros(2))
    trainer = join_trainer(model, trainer_class=pushsum.Trainer)
    model["b"] = model["b"] + 1
    with pytest.raises(InvalidInputError, match=r"peer lacks: \['b'\]"):
        trainer.synchronize()


def test_unfreezing_is_refused_on_a_peer_that_has_the_whole_state_dict(tmp_path, credentials_path):
    module = create_frozen_module()
    tensors = {name: tensor.numpy() for name, tensor in copy_state(module).items()}
    with pushsum.Peer(tmp_path, credentials=credentials_path, model=tensors, listen=None) as peer:
        trainer = pushsum.TorchTrainer(peer, module)
        unfreeze_layer(module)
        with pytest.raises(InvalidInputError, match=r"'0\.weight'"):
            trainer.synchronize()


def test_an_included_layer_reaches_a_peer_on_which_it_is_still_frozen(join_trainer):
    modules = [create_frozen_module(), create_frozen_module()]
    initial_bias = modules[0][0].bias.numpy().copy()
    first = join_trainer(modules[0], include=["0"])
    second = join_trainer(modules[1], include=["0"], seed=first)
    updates = []
    first = pushsum.TorchTrainer(
        first.peer,
        modules[0],
        include=["0"],
        on_update=lambda *update: updates.append(update),
    )
    unfreeze_layer(modules[0])
    shift_parameters(modules[0], 1)
    assert first.synchronize()
    contributions = [first.peer.get_receipt(receipt.update_id).scale * delta["0.bias"] for delta, receipt in updates]
    expected_bias = initial_bias + sum(contributions) / 2
    assert (expected_bias > initial_bias + 0.1).all()
    wait_until(lambda: np.allclose(second.peer.get_estimate().tensors["0.bias"], expected_bias, atol=2e-3))
    second.synchronize()
    np.testing.assert_allclose(modules[1][0].bias, expected_bias, atol=1e-2)
    assert not modules[1][0].bias.requires_grad


def test_an_excluded_layer_may_be_unfrozen(join_trainer):
    module = create_frozen_module()
    expected_state = {name: tensor + 1 for name, tensor in module.state_dict().items()}
    trainer = join_trainer(module, exclude=["0"])
    unfreeze_layer(module)
    shift_parameters(module, 1)
    assert trainer.synchronize()
    assert trainer.mixed_estimate.tensors.keys() == {"1.weight", "1.bias"}
    torch.testing.assert_close(copy_state(module), expected_state)


def test_a_layer_that_is_frozen_after_the_join_keeps_its_progress(join_trainer):
    module = create_frozen_module()
    trainer = join_trainer(module)
    shift_parameters(module, 1)
    expected_bias = module[1].bias.item()
    module.requires_grad_(False)
    assert trainer.synchronize()
    assert trainer.mixed_estimate.tensors["1.bias"] == pytest.approx(expected_bias)


def test_directories_that_were_made_without_constants_open_and_mix(tmp_path, swarm, join_trainer):
    trainers = []
    for index in range(2):
        # What version 0.1 saved for this module: the trainable tensors only.
        tensors = {"1.weight": np.ones((1, 4), np.float32), "1.bias": np.full(1, 2 * index, np.float32)}
        arguments = {"data_directory": tmp_path / str(index), "credentials": swarm.enroll_device()}
        pushsum.Peer(**arguments, model=tensors, listen=None).close()
        seed = trainers[0] if trainers else None
        trainers.append(join_trainer(create_frozen_module(), seed=seed, **arguments))
    wait_until(lambda: all(abs(each.peer.get_estimate().tensors["1.bias"][0] - 1) < 1e-3 for each in trainers))


def test_constants_differ_exactly_in_the_frozen_tensors_that_differ():
    module = create_frozen_module().append(nn.BatchNorm1d(1))
    expected = pushsum.TorchTrainer.compute_constants(module)
    assert expected.keys() == {"0.weight", "0.bias"}
    shift_parameters(module, 1)
    module(torch.randn(3, 4))
    assert pushsum.TorchTrainer.compute_constants(module) == expected
    module[0].weight[3, 3] = torch.nextafter(module[0].weight[3, 3], torch.tensor(9.0))
    actual = pushsum.TorchTrainer.compute_constants(module)
    assert [name for name in expected if actual[name] != expected[name]] == ["0.weight"]
    assert pushsum.TorchTrainer.compute_constants(module, include=["0.bias"], exclude=["0.weight"]) == {}


@pytest.mark.parametrize("dtype", [torch.float16, torch.bfloat16, torch.float64])
def test_constants_ignore_dtypes_strides_and_wrappers(dtype):
    module = create_frozen_module()
    module[0].weight.copy_(torch.arange(16).reshape(4, 4))
    module[0].bias.fill_(0.5)
    expected = pushsum.TorchTrainer.compute_constants(module)
    module[0].weight.data = module[0].weight.t().contiguous().t()
    assert pushsum.TorchTrainer.compute_constants(nn.DataParallel(module.to(dtype))) == expected


@pytest.mark.filterwarnings("ignore")
def test_constants_cover_quantized_weights():
    first, same, other = (
        pushsum.TorchTrainer.compute_constants(torch.ao.quantization.quantize_dynamic(create_module(seed), {"0"}))
        for seed in (0, 0, 1)
    )
    assert first == same != other
