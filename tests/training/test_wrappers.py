"""Wrapped and plain modules share one swarm."""

import pytest

import pushsum
from tests.peer.support import wait_until
from tests.training.torch_support import copy_state, create_module, nn, shift_parameters, torch

pytestmark = [pytest.mark.usefixtures("process_group"), pytest.mark.filterwarnings("ignore:Full backward hook")]


def compile_module(module):
    return torch.compile(module, backend="eager")


def wrap_with_opacus(module):
    return pytest.importorskip("opacus").GradSampleModule(module)


def wrap_with_distributed_opacus(module):
    distributed = pytest.importorskip("opacus.distributed")
    return wrap_with_opacus(distributed.DifferentiallyPrivateDistributedDataParallel(module))


def wrap_layers(module):
    from torch.distributed.algorithms._checkpoint.checkpoint_wrapper import checkpoint_wrapper

    return nn.Sequential(checkpoint_wrapper(nn.DataParallel(module[0])), compile_module(module[1]))


def compile_distributed_module(module):
    return compile_module(nn.parallel.DistributedDataParallel(module))


@pytest.mark.parametrize(
    "wrap_module",
    [
        compile_module,
        nn.DataParallel,
        nn.parallel.DistributedDataParallel,
        wrap_with_opacus,
        wrap_with_distributed_opacus,
        wrap_layers,
        compile_distributed_module,
    ],
)
def test_a_wrapped_module_adopts_and_trains_the_model_of_a_plain_swarm(join_trainer, wrap_module):
    plain_module, wrapped_module = create_module(0), wrap_module(create_module(1))
    seed = join_trainer(plain_module)
    trainer = join_trainer(wrapped_module, seed=seed)
    inputs = torch.randn(3, 4)
    outputs = wrapped_module(inputs)
    torch.testing.assert_close(outputs, plain_module(inputs))
    outputs.mean().backward()
    torch.optim.SGD(wrapped_module.parameters(), lr=1).step()
    assert trainer.synchronize()
    wait_until(lambda: seed.peer.get_estimate().tensors["1.bias"][0] < plain_module[1].bias.item() - 0.1)


def test_a_submodule_that_is_named_like_a_prefix_keeps_its_name():
    module = nn.ModuleDict({name: nn.Linear(1, 1, bias=False) for name in ("module", "_module")})
    shared = pushsum.TorchTrainer.get_shared_tensors(nn.DataParallel(module))
    assert shared.keys() == {"module.weight", "_module.weight"}


@pytest.mark.parametrize("has_switched", [False, True])
def test_a_directory_whose_names_have_prefixes_resumes(tmp_path, swarm, credentials_path, join_trainer, has_switched):
    saved_state = copy_state(nn.DataParallel(create_module(0)))
    del saved_state["module.0.bias"]
    arguments = {"data_directory": tmp_path / "saved", "credentials": credentials_path}
    tensors = {name: each.numpy() for name, each in saved_state.items()}
    with pushsum.Peer(**arguments, model=tensors, listen=None) as peer:
        if has_switched:
            peer.install_generation(pushsum.sign_generation(swarm.directory, tensors))
    module = nn.DataParallel(create_module(1))
    trainer = join_trainer(module, exclude=["0.bias"], **arguments)
    shift_parameters(module, 1)
    assert trainer.synchronize()
    plain_module = create_module(2)
    trainer.load_mixed_estimate(plain_module)
    torch.testing.assert_close(plain_module[0].weight, saved_state["module.0.weight"] + 1)


def test_a_real_mismatch_with_the_directory_names_the_plain_tensor(tmp_path, credentials_path, join_trainer):
    arguments = {"data_directory": tmp_path / "saved", "credentials": credentials_path}
    join_trainer(create_module(), **arguments).close()
    with pytest.raises(pushsum.InvalidInputError, match=r"'2\.weight'"):
        join_trainer(nn.DataParallel(create_module().append(nn.Linear(1, 1))), **arguments)
    assert join_trainer(nn.DataParallel(create_module()), **arguments).synchronize()
