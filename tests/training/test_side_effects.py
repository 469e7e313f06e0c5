"""The trainer changes the values of the averaged tensors, and nothing else in the model or the process."""

import subprocess
import sys
import textwrap

import numpy as np
import pytest

import pushsum
from tests.training.torch_support import create_module, nn, torch

PREAMBLE = """
import os, signal, sys
import numpy as np, torch, pushsum

def join_swarm(module):
    return pushsum.TorchTrainer.join(sys.argv[1], module, credentials=sys.argv[2], weight=1, listen="127.0.0.1:0")

def fork_child():
    process_id = os.fork()
    if process_id == 0:
        signal.alarm(60)  # Ends a child that deadlocks.
        return True
    assert os.waitpid(process_id, 0)[1] == 0
    return False
"""


@pytest.fixture
def run_script(tmp_path, credentials_path):
    def run_in_new_process(script):
        command = [sys.executable, "-c", PREAMBLE + textwrap.dedent(script), tmp_path, credentials_path]
        subprocess.run(command, check=True)

    return run_in_new_process


def describe_tensor(tensor):
    gradient = None if tensor.grad is None else tensor.grad.tolist()
    storage = (tensor.data_ptr(), tensor.stride(), tensor.is_shared(), tensor.untyped_storage().resizable())
    return id(tensor), tensor.dtype, tensor.requires_grad, tensor.is_leaf, gradient, storage, dict(vars(tensor))


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16])
def test_tensors_keep_everything_but_their_values(join_trainer, dtype):
    module = create_module().append(nn.BatchNorm1d(1).eval()).to(dtype)
    module[0].bias.requires_grad_(False)
    module(torch.ones(2, 4, dtype=dtype)).sum().backward()

    def describe_module():
        tensors = module.state_dict(keep_vars=True).values()
        return list(map(describe_tensor, tensors)), [(layer.training, set(vars(layer))) for layer in module.modules()]

    expected = describe_module()
    trainer = join_trainer(module)
    trainer.synchronize()
    trainer.load_mixed_estimate(module)
    assert describe_module() == expected


def test_returned_arrays_do_not_alias_the_module(join_trainer):
    module = create_module()
    trainer = join_trainer(module)
    trainer.synchronize()
    trainer.load_mixed_estimate(module)
    for tensors in (trainer.mixed_estimate.tensors, trainer.get_shared_tensors(module)):
        assert not any(np.shares_memory(tensors[name], each.numpy()) for name, each in module.state_dict().items())


def test_autograd_detects_an_update_between_forward_and_backward(join_trainer):
    module = create_module()
    trainer = join_trainer(module)
    loss = module(torch.ones(4)).sum()
    trainer.synchronize()
    with pytest.raises(RuntimeError, match="modified by an inplace operation"):
        loss.backward()


def test_tied_read_only_arrays_stay_tied(join_trainer):
    model = dict.fromkeys("ab", np.frombuffer(bytes(8)))
    assert join_trainer(model, trainer_class=pushsum.Trainer).synchronize()
    assert model["a"] is model["b"]


def test_the_process_keeps_its_global_state(run_script):
    run_script("""
        import gc, logging, multiprocessing, pickle, random, resource, threading, warnings

        def describe_process():
            return {
                "random": (random.getstate(), pickle.dumps(np.random.get_state()), torch.get_rng_state().tolist()),
                "torch": (torch.get_num_threads(), torch.is_grad_enabled(), torch.get_default_dtype()),
                "numpy": np.geterr(),
                "signals": [signal.getsignal(number) for number in signal.valid_signals()],
                "environment": (dict(os.environ), os.getcwd(), os.umask(0o022)),
                "descriptor_limit": resource.getrlimit(resource.RLIMIT_NOFILE),
                "logging": (logging.root.level, list(logging.root.handlers), list(warnings.filters)),
                "interpreter": (sys.getswitchinterval(), gc.isenabled(), gc.get_threshold(), sys.excepthook),
                "start_method": multiprocessing.get_start_method(allow_none=True),
                "threads": threading.enumerate(),
            }

        module = torch.nn.Linear(2, 2)
        os.umask(0o022)
        expected = describe_process()
        with join_swarm(module) as trainer:
            trainer.step()
        changed_names = [name for name, value in describe_process().items() if value != expected[name]]
        assert not changed_names, changed_names
    """)


def test_a_forked_child_neither_uses_nor_closes_the_trainer(run_script):
    run_script("""
        module = torch.nn.Linear(1, 1)
        torch.nn.init.zeros_(module.bias)
        with join_swarm(module) as trainer:
            module.bias.data += 1
            if fork_child():
                for method in (trainer.step, trainer.synchronize):
                    try:
                        method()
                        sys.exit(f"{method} did not raise")
                    except pushsum.PeerStateError as error:
                        assert "forked process" in str(error)
                trainer.__exit__(None, None, None)
                sys.exit(0)
            assert trainer.synchronize()
            assert trainer.peer.get_status().update_count == 1
        assert module.bias.item() == 1
    """)


def test_a_child_that_is_forked_after_the_join_can_run_parallel_kernels(run_script):
    run_script("""
        torch.set_num_threads(2)
        dtypes = [torch.float32, torch.float16, torch.bfloat16, torch.bfloat16]
        module = torch.nn.Sequential(*(torch.nn.Linear(300, 300, dtype=dtype) for dtype in dtypes))
        module[3].requires_grad_(False)
        module.register_buffer("table", torch.rand(300, 300))
        with join_swarm(module) as trainer:
            trainer.synchronize()
            if fork_child():
                assert torch.ones(10**6).sum() == 10**6
                os._exit(0)
    """)
