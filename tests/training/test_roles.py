"""Parameters, optimizer state and statistics are told apart by the structure of the model."""

import numpy as np
import pytest

import pushsum
from pushsum.training.adapters import NumpyAdapter, copy_shared_tensors
from pushsum.training.local_model import LocalModel
from pushsum.training.roles import infer_roles
from pushsum.training.selection import TensorSelection


def get_averaged_roles(tree):
    roles = pushsum.JaxTrainer.create_adapter(tree, TensorSelection()).get_roles()
    return {name: role.name for name, role in roles.items() if role.is_averaged}


@pytest.fixture
def train_state():
    optax, module = pytest.importorskip("optax"), pytest.importorskip("flax.training.train_state")
    optimizer = optax.inject_hyperparams(optax.adam)(learning_rate=0.25)
    return module.TrainState.create(apply_fn=None, params={"w": np.zeros(300, np.float32)}, tx=optimizer)


def apply_gradient(trainer, gradient):
    trainer.params = trainer.params.apply_gradients(grads={"w": np.full(300, gradient, np.float32)})
    trainer.synchronize()


@pytest.mark.parametrize(
    "expected",
    [
        {
            "params.optimizer.var": "PARAMETER",
            "norm_state.moment": "STATISTIC",
            "opt_state.0.nu.var": "OPTIMIZER_STATE",
        },
        {"0.params.w": "PARAMETER", "0.ema.params.w": "PARAMETER", "0.stats.log_var": "STATISTIC", "1.w": "PARAMETER"},
        {"bn/gamma": "PARAMETER", "bn/moving_mean": "STATISTIC", "bn/moving_variance": "VARIANCE"},
        {"bn/~/mean_ema.average": "STATISTIC", "bn/~/var_ema.hidden": "VARIANCE"},
        {"params": "PARAMETER", "bias": "PARAMETER", "bias.exp_avg_sq": "OPTIMIZER_STATE"},
    ],
)
def test_roles_follow_from_key_paths(expected):
    assert {name: role.name for name, role in infer_roles(expected).items()} == expected


def test_optax_state_is_local_under_any_key():
    optax, params = pytest.importorskip("optax"), {"w": np.ones(2, np.float32)}
    state = optax.MultiSteps(optax.chain(optax.clip(1), optax.adamw(1e-3)), 2).init(params)
    assert get_averaged_roles((params, state)) == {"0.w": "PARAMETER"}


def test_the_parameters_in_a_jax_example_optimizer_are_averaged():
    optimizers = pytest.importorskip("jax.example_libraries.optimizers")
    assert get_averaged_roles(optimizers.adam(1).init_fn({"w": np.ones(2)})) == {"0.0.0": "PARAMETER"}


def test_nnx_roles_follow_from_variable_types():
    nnx, optax = pytest.importorskip("flax.nnx"), pytest.importorskip("optax")
    module = nnx.BatchNorm(2, use_bias=False, rngs=nnx.Rngs(0))
    module.usage = nnx.Variable(np.ones(2))
    optimizer = nnx.Optimizer(module, optax.adam(1e-3), wrt=nnx.Param)
    assert get_averaged_roles((nnx.state(module), nnx.state(optimizer)["opt_state"])) == {
        "0.scale.value": "PARAMETER",
        "0.mean.value": "STATISTIC",
        "0.usage.value": "STATISTIC",
        "0.var.value": "VARIANCE",
    }


def test_equinox_state_is_a_statistic():
    equinox = pytest.importorskip("equinox")
    roles = get_averaged_roles(equinox.nn.make_with_state(equinox.nn.BatchNorm)(2, "batch", mode="batch"))
    assert roles == {"0.weight": "PARAMETER", "0.bias": "PARAMETER", "1.1.0": "STATISTIC", "1.1.1": "STATISTIC"}


def test_a_train_state_keeps_its_exact_moments(join_trainer, train_state):
    trainer = join_trainer(train_state, trainer_class=pushsum.JaxTrainer)
    for gradient in np.random.default_rng(0).lognormal(0, 4, (3, 300)).astype(np.float32):
        apply_gradient(trainer, gradient)
        train_state = train_state.apply_gradients(grads={"w": gradient})
    assert trainer.mixed_estimate.tensors.keys() == {"params.w"}
    actual, expected = (state.opt_state.inner_state[0].nu["w"] for state in (trainer.params, train_state))
    assert np.array_equal(actual, expected)


def test_a_new_generation_resets_the_moments_and_keeps_the_hyperparameters(swarm, join_trainer, train_state):
    trainer = join_trainer(train_state, trainer_class=pushsum.JaxTrainer)
    apply_gradient(trainer, 100)
    trainer.peer.install_generation(pushsum.sign_generation(swarm.directory, trainer.get_shared_tensors(train_state)))
    trainer.synchronize()
    apply_gradient(trainer, -1)
    assert trainer.mixed_estimate.tensors["params.w"] == pytest.approx(0.25, rel=1e-3)


@pytest.mark.parametrize("has_switched", [False, True])
@pytest.mark.parametrize("is_resumed", [False, True])
def test_a_swarm_whose_schema_has_optimizer_state_opens(
    tmp_path, swarm, credentials_path, join_trainer, is_resumed, has_switched
):
    saved_model = {"w": np.full(2, 3.0), "opt_state.nu": np.full(2, -1.0)}
    arguments = {"data_directory": tmp_path / "saved", "credentials": credentials_path}
    with pushsum.Peer(**arguments, model=saved_model, listen="127.0.0.1:0") as peer:
        if has_switched:
            peer.install_generation(pushsum.sign_generation(swarm.directory, saved_model))
        if is_resumed:
            peer.close()
        model = {"w": np.zeros(2), "opt_state.nu": np.zeros(2)}
        join_trainer(model, trainer_class=pushsum.Trainer, **(arguments if is_resumed else {"seeds": [peer.address]}))
    assert model["w"] == pytest.approx(3) and not model["opt_state.nu"].any()


@pytest.mark.parametrize(("estimate_value", "expected"), [(0.25, 0.125), (-0.001, 0.125), (-5.0, -5.875)])
def test_an_unnamed_statistic_turns_negative_only_with_the_swarm(estimate_value, expected):
    model = {"params.w": np.ones(1), "state.moment": np.ones(100)}
    adapter = NumpyAdapter(model)
    local_model, estimate = LocalModel(adapter, copy_shared_tensors(adapter)), copy_shared_tensors(adapter)
    model["state.moment"][0], estimate["state.moment"][0] = 0.125, estimate_value
    local_model.load_estimate(estimate, keep_progress=True)
    assert model["state.moment"].tolist() == [expected] + [1] * 99
