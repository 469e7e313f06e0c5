import subprocess
import sys
from typing import NamedTuple

import numpy as np
import pytest

import pushsum
from pushsum import InvalidInputError
from tests.peer.support import wait_until

jax = pytest.importorskip("jax")
jnp = jax.numpy


class Layer(NamedTuple):
    kernel: object
    bias: object


@pytest.fixture
def join_tree(join_trainer):
    return lambda tree, **arguments: join_trainer(tree, trainer_class=pushsum.JaxTrainer, **arguments)


def add_remote_update(trainer, value):
    delta = {name: np.full(values.shape, value) for name, values in trainer.mixed_estimate.tensors.items()}
    trainer.peer.submit_update(delta, update_id="remote")


@pytest.mark.parametrize("dtype", ["float16", "bfloat16", "float32"])
def test_a_tree_keeps_its_structure_dtypes_and_local_leaves(join_tree, dtype):
    local_leaves = {"count": jnp.array(7), "key": jax.random.key(0), "activation": jnp.tanh, "phase": jnp.array(1j)}
    tree = {"layers": [Layer(jnp.ones((2, 2), dtype), np.zeros(2, np.float32))], "absent": None, **local_leaves}
    trainer = join_tree(tree, exclude=["phase"])
    assert trainer.mixed_estimate.tensors.keys() == {"layers.0.kernel", "layers.0.bias"}
    add_remote_update(trainer, 2.0)
    assert trainer.synchronize()
    for result in (trainer.params, trainer.get_mixed_params()):
        assert jax.tree.structure(result) == jax.tree.structure(tree)
        [(kernel, bias)] = result["layers"]
        assert isinstance(kernel, jax.Array)
        assert (kernel.dtype, kernel.tolist(), bias.tolist()) == (dtype, [[3, 3], [3, 3]], [2, 2])
        assert all(result[name] == leaf for name, leaf in local_leaves.items())
    assert all(trainer.params[name] is leaf for name, leaf in local_leaves.items())
    assert [leaf.sum() for leaf in tree["layers"][0]] == [4, 0]


def test_donated_steps_all_reach_the_peer_without_retracing(join_tree):
    traces = []

    def increment_tree(tree):
        traces.append(tree)
        return jax.tree.map(lambda leaf: leaf + 1, tree)

    update_params = jax.jit(increment_tree, donate_argnums=0)
    settings = pushsum.TrainerSettings(steps_per_update=3, min_update_interval_rounds=0)
    trainer = join_tree(jnp.zeros(2), settings=settings)
    for _ in range(10):
        params = trainer.params
        trainer.params = update_params(params)
        assert params.is_deleted()
        trainer.step()
    trainer.synchronize()
    assert (trainer.get_mixed_params().tolist(), len(traces)) == ([10, 10], 1)
    update_params(trainer.params)
    with pytest.raises(InvalidInputError, match="'params' was donated"):
        trainer.synchronize()


def test_leaves_that_start_as_one_object_are_averaged_separately(join_tree):
    trainer = join_tree(dict.fromkeys("ab", jnp.zeros(1)))
    trainer.params = trainer.params | {"b": jnp.ones(1)}
    trainer.synchronize()
    assert trainer.mixed_estimate.tensors == {"a": 0, "b": 1}


def test_a_tree_mixes_with_a_numpy_peer(join_trainer, join_tree):
    seed = join_trainer({"layer.bias": np.full(1, 5, np.float32)}, trainer_class=pushsum.Trainer)
    trainer = join_tree({"layer": {"bias": jnp.zeros(1)}}, seed=seed)
    assert trainer.params["layer"]["bias"].item() == pytest.approx(5)
    trainer.params = jax.tree.map(lambda leaf: leaf + 1, trainer.params)
    assert trainer.synchronize()
    wait_until(lambda: seed.peer.get_estimate().tensors["layer.bias"][0] > 5.1)


@pytest.mark.parametrize("wrap_leaf", [lambda leaf: leaf, lambda leaf: {"value": leaf}])
def test_only_a_normalization_variance_is_kept_positive(join_tree, wrap_leaf):
    leaf = wrap_leaf(jnp.ones(1))
    trainer = join_tree({"norm": {"mean": leaf, "var": leaf}, "other": {"var": leaf}})
    add_remote_update(trainer, -3.0)
    trainer.synchronize()
    for result in (trainer.params, trainer.get_mixed_params()):
        assert [values.item() for values in jax.tree.leaves(result)] == [-2, 1, -2]


def test_a_tree_that_is_assigned_after_the_last_step_is_not_submitted(join_tree):
    with join_tree(initial_params := jnp.zeros(1)) as trainer:
        add_remote_update(trainer, 5.0)
        trainer.synchronize()
        trainer.params += 1
        trainer.step()
        trainer.params = 0 * trainer.params + initial_params
    assert trainer.get_mixed_params().item() == 5


def test_a_loop_that_bypasses_params_is_refused(join_tree):
    params = jnp.zeros(1)
    trainer = join_tree(params)
    with pytest.raises(InvalidInputError, match="assign the updated pytree"):
        trainer.step()
    for _ in range(2):
        with pytest.raises(InvalidInputError, match="since it was last read"):
            trainer.params = params + 1
        trainer.params += 1
        trainer.synchronize()
    assert trainer.params.item() == 2
    with pytest.raises(InvalidInputError, match="tracer"):
        jax.jit(lambda tree: setattr(trainer, "params", tree))(params)


@pytest.mark.parametrize(
    "tree",
    [
        {"a": {"b": np.ones(1, complex)}},
        {"a": {"b": np.ones(1, jnp.float8_e4m3fn)}},
        {"a": {"b": np.ones(1)}, "a.b": np.ones(1)},
    ],
)
def test_an_unsupported_leaf_is_named(tree):
    with pytest.raises(InvalidInputError, match=r"'a\.b'"):
        pushsum.JaxTrainer.get_shared_tensors(tree)


def test_mixed_params_outlive_the_donation_of_local_leaves(join_tree):
    trainer = join_tree({"shared": jnp.ones(2), "head": jnp.ones(2), "key": jax.random.key(0)}, exclude=["head"])
    served = trainer.get_mixed_params()
    trainer.params["head"].delete()
    assert served["head"].tolist() == [1, 1]


def test_a_sharded_tree_trains_in_a_mesh_context_under_a_transfer_guard(credentials_path, tmp_path):
    program = """
import sys, jax, numpy, pushsum
jax.config.update("jax_num_cpu_devices", 2)
mesh = jax.sharding.Mesh(jax.devices(), ("data",))
weights = jax.device_put(numpy.zeros((8, 4), "f4"), jax.NamedSharding(mesh, jax.sharding.PartitionSpec("data")))
train_step = jax.jit(lambda leaf: leaf + 1, donate_argnums=0)
set_mesh = jax.set_mesh if hasattr(jax, "set_mesh") else jax.sharding.use_mesh
with set_mesh(mesh), jax.transfer_guard("disallow"):
    with pushsum.JaxTrainer.join("data", weights, credentials=sys.argv[1], weight=1, listen=None) as trainer:
        for _ in range(12):
            previous = trainer.params
            trainer.params = train_step(previous)
            assert previous.is_deleted()
            trainer.step()
print(trainer.mixed_estimate.tensors["params"].mean())
"""
    output = subprocess.check_output([sys.executable, "-c", program, credentials_path], cwd=tmp_path)
    assert float(output) == pytest.approx(12, rel=1e-3)
