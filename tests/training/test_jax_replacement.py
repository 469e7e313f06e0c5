"""Late assignments to `JaxTrainer.params`, and copies of the weights in Optax state."""

import contextlib

import numpy as np
import pytest

import pushsum

jax = pytest.importorskip("jax")
optax = pytest.importorskip("optax")
jnp = jax.numpy


@pytest.mark.parametrize("has_new_trainer", [False, True])
@pytest.mark.parametrize("has_block", [False, True])
def test_an_assignment_after_synchronize_is_not_submitted(join_trainer, has_new_trainer, has_block):
    trainer = join_trainer(best_params := jnp.zeros(1), trainer_class=pushsum.JaxTrainer)
    trainer.peer.submit_update({"params": np.full(1, 5.0)}, update_id="remote")
    trainer.params += 1
    trainer.step()
    trainer.synchronize()
    if has_new_trainer:
        trainer = pushsum.JaxTrainer(trainer.peer, best_params)
    for _ in range(2):
        trainer.params = jnp.minimum(trainer.params, best_params)
        if has_block:
            with trainer.replace_weights():
                trainer.params += 2
        assert trainer.synchronize()
        assert trainer.get_mixed_params().item() == 6


def train_schedule_free(trainer, optimizer, gradient):
    for _ in range(10):
        params, state = trainer.params
        updates, state = optimizer.update({"w": jnp.array(gradient)}, state, params)
        trainer.params = optax.apply_updates(params, updates), state
        trainer.step()
    assert trainer.synchronize()
    return trainer.mixed_estimate.tensors["0.w"]


@pytest.mark.parametrize("is_rollback", [False, True])
def test_a_schedule_free_optimizer_keeps_what_the_trainer_loads(swarm, join_trainer, is_rollback):
    optimizer, params = optax.contrib.schedule_free_sgd(0.1), {"w": jnp.zeros(2)}
    trainer = join_trainer((params, optimizer.init(params)), trainer_class=pushsum.JaxTrainer)
    train_schedule_free(trainer, optimizer, [1.0, 0.0])
    values = {"0.w": np.array([0, 5], np.float32)}
    if is_rollback:
        trainer.peer.install_generation(pushsum.sign_generation(swarm.directory, values))
    else:
        trainer.peer.submit_update(values, update_id="remote")
    trainer.synchronize()
    actual = train_schedule_free(trainer, optimizer, [0.0, 0.0])
    assert actual[1] == pytest.approx(5, abs=1e-3)
    assert actual[0] == pytest.approx(0, abs=1e-3) if is_rollback else actual[0] < -0.5


def test_the_schedule_free_state_of_a_shared_body_and_a_larger_head_is_refused(join_trainer):
    optimizer, trained = optax.contrib.schedule_free_sgd(0.1), (jnp.ones((2, 2)), jnp.ones((2, 5)))
    state = optimizer.init(trained)
    trainer = join_trainer({"frozen": jnp.ones((9, 2)), "body": trained[0]}, trainer_class=pushsum.JaxTrainer)
    _, state = optimizer.update(trained, state, trained)
    trainer.params = jax.tree.map(lambda leaf: leaf + 1, trainer.params)
    with pytest.raises(pushsum.InvalidInputError, match="join with the pair"):
        trainer.step()


def test_the_schedule_free_state_of_a_personal_head_is_accepted(join_trainer):
    optimizer, head = optax.contrib.schedule_free_sgd(0.1), (jnp.ones((2, 2)), jnp.ones(2))
    state = optimizer.init(head)
    trainer = join_trainer({"kernel": jnp.ones((3, 2)), "bias": jnp.ones(2)}, trainer_class=pushsum.JaxTrainer)
    _, state = optimizer.update(head, state, head)
    trainer.params = jax.tree.map(lambda leaf: leaf + 1, trainer.params)
    trainer.step()
    assert trainer.synchronize()
    assert trainer.mixed_estimate.tensors["bias"] == pytest.approx(2)


@pytest.mark.parametrize("method", ["step", "synchronize"])
def test_schedule_free_state_outside_the_tree_is_refused(join_trainer, method):
    optimizer = optax.contrib.schedule_free_sgd(0.1)
    state = optimizer.init(jnp.zeros(2))
    trainer = join_trainer(jnp.ones(2), trainer_class=pushsum.JaxTrainer)
    for _ in range(2):
        updates, state = jax.jit(optimizer.update)(jnp.ones(2), state, trainer.params)
        trainer.params += updates
        with pytest.raises(pushsum.InvalidInputError, match=r"join with the pair \(params, opt_state\)"):
            getattr(trainer, method)()
    assert trainer.peer.get_estimate().tensors["params"].tolist() == [1, 1]


def create_contrib_optimizer(name):
    if not hasattr(optax.contrib, name):
        pytest.skip(f"this version of Optax has no {name}")
    arguments = {"mechanize": [optax.sgd(1.0)], "sam": [optax.sgd(0.01)] * 2}.get(name, [0.01])
    return getattr(optax.contrib, name)(*arguments)


@pytest.mark.parametrize("name", ["cocob", "madgrad", "mechanize", "sam"])
def test_other_state_with_a_copy_outside_the_tree_is_refused(join_trainer, name):
    optimizer = create_contrib_optimizer(name)
    state = optimizer.init(jnp.ones(2))
    trainer = join_trainer(jnp.ones(2), trainer_class=pushsum.JaxTrainer)
    updates, state = optimizer.update(jnp.ones(2), state, trainer.params)
    trainer.params += updates
    with pytest.raises(pushsum.InvalidInputError, match="join with the pair"):
        trainer.step()


@pytest.mark.parametrize("name", ["cocob", "madgrad", "mechanize", "sam"])
def test_other_state_with_a_copy_in_the_tree_follows_each_load_once(join_trainer, name):
    optimizer, params = create_contrib_optimizer(name), {"w": jnp.ones(2)}
    trainer = join_trainer((params, optimizer.init(params)), trainer_class=pushsum.JaxTrainer)
    trainer.peer.submit_update({"0.w": np.array([0, 0.5])}, update_id="remote")
    for _ in range(5):
        assert trainer.synchronize()
        params, state = trainer.params
        updates, state = optimizer.update({"w": jnp.array([1.0, 0.0])}, state, params)
        trainer.params = optax.apply_updates(params, updates), state
        trainer.step()
    assert trainer.mixed_estimate.tensors["0.w"][1] == pytest.approx(1.5)


@pytest.mark.parametrize("case", ["state", "marked state", "marked params", "swap"])
def test_a_restore_of_half_of_the_pair_undoes_no_update(join_trainer, case):
    optimizer, params = optax.contrib.schedule_free_sgd(0.1), {"w": jnp.zeros(2)}
    state = optimizer.init(params)
    trainer = join_trainer((params, state), trainer_class=pushsum.JaxTrainer)
    trainer.peer.submit_update({"0.w": np.array([0, 5.0])}, update_id="remote")
    trainer.synchronize()
    loaded = trainer.params
    trees = {"marked params": [(params, loaded[1])], "swap": [(params, loaded[1]), loaded]}
    for tree in trees.get(case, [(loaded[0], state)]):
        with contextlib.nullcontext() if case == "state" else trainer.replace_weights():
            trainer.params = tree
    assert train_schedule_free(trainer, optimizer, [0.0, 0.0])[1] == pytest.approx(5)


def test_the_first_step_of_dog_is_not_as_long_as_the_swarms_training(join_trainer):
    optimizer, params = create_contrib_optimizer("dog"), {"w": jnp.zeros(2)}
    trainer = join_trainer((params, optimizer.init(params)), trainer_class=pushsum.JaxTrainer)
    trainer.peer.submit_update({"0.w": np.array([0, 5.0])}, update_id="remote")
    trainer.synchronize()
    assert train_schedule_free(trainer, optimizer, [1.0, 0.0])[0] == pytest.approx(0, abs=1e-3)


@pytest.mark.parametrize("name", ["cocob", "madgrad", "mechanize"])
@pytest.mark.parametrize("case", ["join", "assignment", "generation"])
def test_an_origin_restarts_from_other_weights(swarm, join_trainer, name, case):
    optimizer, params = create_contrib_optimizer(name), {"w": jnp.zeros(2)}
    trainer = join_trainer((params, optimizer.init(params)), trainer_class=pushsum.JaxTrainer)
    train_schedule_free(trainer, optimizer, [1.0, 0.0])
    state, values = trainer.params[1], {"0.w": np.array([0, 5], np.float32)}
    if case == "generation":
        trainer.peer.install_generation(pushsum.sign_generation(swarm.directory, values))
    else:
        trainer.peer.submit_update(values, update_id="remote")
    trainer.synchronize()
    expected = trainer.mixed_estimate.tensors["0.w"]
    if case == "join":
        trainer = pushsum.JaxTrainer(trainer.peer, (params, state))
    elif case == "assignment":
        trainer = pushsum.JaxTrainer(trainer.peer, (params, optimizer.init(params)))
        trainer.params = trainer.params[0], state
    assert train_schedule_free(trainer, optimizer, [0.0, 0.0]) == pytest.approx(expected, abs=1e-5)


@pytest.mark.parametrize("name", ["cocob", "madgrad", "mechanize"])
def test_a_restore_of_the_whole_pair_moves_no_origin(join_trainer, name):
    optimizer, params = create_contrib_optimizer(name), {"w": jnp.zeros(2)}
    trainer = join_trainer((params, optimizer.init(params)), trainer_class=pushsum.JaxTrainer)
    params, state = saved = trainer.params
    for _ in range(3):
        updates, state = optimizer.update({"w": jnp.ones(2)}, state, params)
        params = optax.apply_updates(params, updates)
    trainer.params = params, state
    with trainer.replace_weights():
        trainer.params = saved
    jax.tree.map(np.testing.assert_array_equal, trainer.params, saved)


@pytest.mark.parametrize("restores_state", [False, True])
def test_a_synchronization_inside_a_swap_moves_the_copy_once(join_trainer, restores_state):
    optimizer, params = optax.contrib.schedule_free_sgd(0.1), {"w": jnp.zeros(2)}
    trainer = join_trainer((params, optimizer.init(params)), trainer_class=pushsum.JaxTrainer)
    trainer.peer.submit_update({"0.w": np.array([0, 5.0])}, update_id="remote")
    params, state = trainer.params
    with trainer.replace_weights():
        trainer.params = {"w": jnp.ones(2)}, state
        trainer.synchronize()
        current_state = trainer.params[1]
        trainer.params = params, state if restores_state else current_state
    trainer.synchronize()
    assert train_schedule_free(trainer, optimizer, [0.0, 0.0]) == pytest.approx([0, 5], abs=1e-5)
