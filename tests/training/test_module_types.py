"""Any module either joins or gets an error that names the tensor."""

import numpy as np
import pytest

import pushsum
from pushsum import InvalidInputError
from tests.training.torch_support import create_module, nn, shift_parameters, torch

pytestmark = pytest.mark.filterwarnings("ignore")

PARAMETER_NAMES = {"0.weight", "0.bias", "1.weight", "1.bias"}
UNSUPPORTED_TENSORS = {
    "complex": lambda: torch.ones(2, dtype=torch.complex64).conj(),
    "sparse_coo": lambda: torch.eye(2).to_sparse(),
    "sparse_csr": lambda: torch.eye(2).to_sparse_csr(),
    "nested": lambda: torch.nested.nested_tensor([torch.ones(1), torch.ones(2)]),
    "jagged": lambda: torch.nested.nested_tensor([torch.ones(1), torch.ones(2)], layout=torch.jagged),
    "meta": lambda: torch.ones(2, device="meta"),
    "expanded": lambda: torch.ones(1).expand(3),
}
LOCAL_TENSORS = UNSUPPORTED_TENSORS | {
    "float32_mask": lambda: torch.tensor([0, torch.finfo(torch.float32).min]),
    "bfloat16_mask": lambda: torch.tensor([0, torch.finfo(torch.bfloat16).min], dtype=torch.bfloat16),
    "float64_mask": lambda: torch.tensor([0, torch.finfo(torch.float64).min], dtype=torch.float64),
    "quantized": lambda: torch.quantize_per_tensor(torch.ones(2), 0.1, 0, torch.qint8),
    "boolean_scalar": lambda: torch.tensor(True),
    "empty_integer": lambda: torch.zeros(0, 2, dtype=torch.int64),
}


class ExtraStateLinear(nn.Linear):
    def __init__(self, state):
        super().__init__(4, 4)
        self.state = state

    def get_extra_state(self):
        return self.state

    def set_extra_state(self, state):
        self.state = state


def create_hooked_layer(hook):
    layer = nn.Linear(4, 4)
    layer._register_state_dict_hook(lambda _, state, prefix, __: hook(state, f"{prefix}weight"))
    return layer


def create_buffered_layer(buffer):
    layer = nn.Linear(4, 4)
    layer.register_buffer("buffer", buffer)
    return layer


def copy_entry(state, key):
    state[key] = state[key].detach().clone()


def rename_entry(state, key):
    state[f"{key}_renamed"] = state.pop(key)


def delete_entry(state, key):
    del state[key]


LAYERS = {
    "torchscript": lambda: torch.jit.script(nn.Sequential(nn.Linear(4, 4), nn.BatchNorm1d(4))),
    "traced": lambda: torch.jit.trace(nn.Linear(4, 4), torch.ones(4)),
    "quantized": lambda: torch.ao.quantization.quantize_dynamic(create_module(), {"0"}),
    "extra_tensor": lambda: ExtraStateLinear(torch.ones(2)),
    "extra_dict": lambda: ExtraStateLinear({"version": 1}),
    "weight_norm": lambda: nn.utils.parametrizations.weight_norm(nn.Linear(4, 4)),
    "spectral_norm": lambda: nn.utils.spectral_norm(nn.Linear(4, 4)),
    "lstm": lambda: nn.LSTM(2, 2),
    "empty": lambda: nn.Linear(0, 2),
    "channels_last": lambda: nn.Conv2d(2, 2, 2).to(memory_format=torch.channels_last),
    "float8_buffer": lambda: create_buffered_layer(torch.ones(2).to(torch.float8_e4m3fn)),
    "inference_buffer": lambda: create_buffered_layer(torch.inference_mode()(torch.ones)(2)),
    "copying_hook": lambda: create_hooked_layer(copy_entry),
    "renaming_hook": lambda: create_hooked_layer(rename_entry),
}


@pytest.mark.parametrize("kind", LAYERS)
def test_every_parameter_sends_and_receives_progress(join_trainer, kind):
    module = create_module().append(LAYERS[kind]())
    expected = [parameter.detach() + 3 for parameter in module.parameters()]
    trainer = join_trainer(module)
    shift_parameters(module, 1)
    delta = {name: np.full(values.shape, 2.0) for name, values in trainer.mixed_estimate.tensors.items()}
    trainer.peer.submit_update(delta, update_id="remote")
    assert trainer.synchronize()
    torch.testing.assert_close(list(module.parameters()), expected)
    shift_parameters(module, 5)
    pushsum.TorchTrainer(trainer.peer, module)
    torch.testing.assert_close(list(module.parameters()), expected)


@pytest.mark.parametrize("kind", LOCAL_TENSORS)
def test_a_buffer_or_frozen_parameter_without_an_average_stays_local(join_trainer, kind):
    module = create_module()
    module.register_buffer("buffer", LOCAL_TENSORS[kind]())
    module.frozen = nn.Parameter(LOCAL_TENSORS[kind](), requires_grad=False)
    expected_values = repr((module.buffer, module.frozen))
    trainer = join_trainer(module)
    assert trainer.synchronize()
    assert trainer.mixed_estimate.tensors.keys() == PARAMETER_NAMES
    assert repr((module.buffer, module.frozen)) == expected_values


@pytest.mark.parametrize("kind", [*UNSUPPORTED_TENSORS, "lazy", "omitted"])
def test_an_unsupported_trainable_tensor_is_named_and_can_be_excluded(tmp_path, join_trainer, kind):
    layers = {
        "lazy": nn.LazyLinear(2),
        "omitted": create_hooked_layer(delete_entry),
    }
    layer = layers[kind] if kind in layers else nn.ParameterDict({"weight": UNSUPPORTED_TENSORS[kind]()})
    module = create_module().append(layer)
    with pytest.raises(InvalidInputError, match=r"tensor '2\.weight' cannot be averaged"):
        join_trainer(module)
    assert list(tmp_path.iterdir()) == []
    trainer = join_trainer(module, exclude=["2"])
    assert trainer.synchronize()
    assert trainer.mixed_estimate.tensors.keys() == PARAMETER_NAMES


def test_a_sharded_parameter_is_named(process_group):
    from torch.distributed.device_mesh import init_device_mesh
    from torch.distributed.fsdp import fully_shard

    module = fully_shard(create_module(), mesh=init_device_mesh("cpu", (1,)))
    with pytest.raises(InvalidInputError, match=r"'0\.weight'.*DTensor"):
        pushsum.TorchTrainer.get_shared_tensors(module)


def test_an_estimate_beyond_float8_is_clipped(join_trainer):
    module = LAYERS["float8_buffer"]()
    trainer = join_trainer(module)
    delta = {name: np.full(values.shape, 1e6) for name, values in trainer.mixed_estimate.tensors.items()}
    trainer.peer.submit_update(delta, update_id="remote")
    trainer.synchronize()
    assert module.buffer.float().tolist() == [448, 448]


@pytest.mark.parametrize("name", ["0.weight", "2.weight"])
def test_a_tied_weight_is_excluded_by_either_name(name):
    module = create_module().append(nn.Linear(4, 4, bias=False))
    module[2].weight = module[0].weight
    assert pushsum.TorchTrainer.get_shared_tensors(module, exclude=[name]).keys() == PARAMETER_NAMES - {"0.weight"}
