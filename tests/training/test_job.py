"""`run_training_job` on real peers, with the scenarios in which `step()` submits something other than training."""

import contextlib
import gc
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import pushsum
from pushsum.training.job import _JobTrainer
from tests.peer.support import wait_until

UNPACED = pushsum.TrainerSettings(min_update_interval_rounds=0)


@pytest.fixture
def run_job(tmp_path, credentials_path):
    defaults = {"credentials": credentials_path, "listen": "127.0.0.1:0", "max_round_count": 1, "settings": UNPACED}
    return lambda *arguments, **options: pushsum.run_training_job(
        tmp_path / "data", *arguments, **defaults | {"weight": 10} | options
    )


def create_model():
    return {"w": np.ones(4)}


def add_one(model, context):
    model["w"] += 1
    context.user_state["count"] = context.user_state.get("count", 0) + 1
    return 10


def compute_loss(model):
    return ((model["w"] - 3) ** 2).mean()


def test_each_round_is_one_update_and_the_next_job_resumes(run_job):
    deltas = []
    result = run_job(
        create_model(), add_one, max_round_count=3, settings=None, on_update=lambda *each: deltas.append(each[0])
    )
    assert [each["w"].tolist() for each in deltas] == [[1] * 4] * 3
    assert (result.end_reason, result.round_count, result.accepted_round_count) == ("max_round_count", 3, 3)
    result = run_job(create_model(), add_one)
    assert (result.model["w"].tolist(), result.user_state) == ([5] * 4, {"count": 4})


@pytest.mark.parametrize(
    "values",
    [
        pytest.param(1, id="W11-old-weights"),
        pytest.param([5, -1, 4, 0], id="W11-harmful-step"),
        pytest.param(1.375, id="W18-trained-copy-of-checkpoint"),
        pytest.param(-1, id="W25-repeated-initialization"),
        pytest.param(1.5, id="W238-training-from-checkpoint"),
        np.nan,
    ],
)
def test_a_round_that_raises_the_loss_is_dropped(run_job, values):
    def train_round(model, context):
        if context.round_index:
            return add_one(model, context)
        model["w"][...] = values
        return 10

    run_job(create_model(), add_one)
    result = run_job(create_model(), train_round, evaluate=compute_loss, max_round_count=2)
    assert (result.rejected_round_count, result.counters["updates"]) == (1, 1)
    assert result.estimate.tensors["w"].tolist() == [3] * 4


@pytest.mark.parametrize("ending", ["exception", "interrupted", "deadline", "no_examples"])
def test_a_partial_round_is_not_saved(run_job, monkeypatch, ending):
    event, model, times = threading.Event(), create_model(), [0]
    monkeypatch.setattr("pushsum.training.job.read_clock", lambda: times[-1])

    def train_round(model, context):
        add_one(model, context)
        if context.round_index == 0:
            return 10
        if ending == "exception":
            raise KeyboardInterrupt
        if ending == "interrupted":
            event.set()
        times.append(476 * (ending == "deadline"))
        return 5 if context.is_interrupted else 0

    options = {"max_round_count": None, "deadline_s": 480, "interrupt_event": event}
    if ending == "exception":
        with pytest.raises(KeyboardInterrupt):
            run_job(model, train_round, **options)
    else:
        assert run_job(model, train_round, **options).end_reason == ending
    result = run_job(create_model(), add_one, max_round_count=0)
    assert model["w"].tolist() == result.model["w"].tolist() == [2] * 4
    assert result.user_state == {"count": 1}


def test_the_transformed_update_is_submitted(run_job):
    result = run_job(create_model(), add_one, max_round_count=2, transform_update=lambda delta: {"w": delta["w"] / 4})
    assert result.estimate.tensors["w"].tolist() == [1.5] * 4


@pytest.mark.parametrize(("clip_norm", "is_refused"), [(1.0, False), (1.01, True)])
def test_an_update_that_is_clipped_to_the_swarms_limit_is_accepted(run_job, swarm_factory, clip_norm, is_refused):
    def train_round(model, context):
        model["w"] += rng.standard_normal(4096, np.float32)
        return 10

    def clip_update(delta):
        return {"w": delta["w"] * (clip_norm / np.linalg.norm(delta["w"]))}

    rng, swarm = np.random.default_rng(0), swarm_factory(max_update_norm=1.0, staleness_limit_rounds=10**6)
    options = {"credentials": swarm.enroll_device(), "transform_update": clip_update, "max_round_count": 20}
    with pytest.raises(pushsum.InvalidInputError, match="max_update_norm") if is_refused else contextlib.nullcontext():
        assert run_job({"w": rng.standard_normal(4096, np.float32)}, train_round, **options).counters["updates"] == 20


@pytest.mark.parametrize("options", [{"weight": 0}, {"evaluate": lambda _: np.nan}, {"evaluate": lambda _: 0 / 0}])
def test_a_phone_without_examples_ends_cleanly(run_job, options):
    result = run_job(create_model(), lambda *_: 0, **options)
    assert (result.end_reason, result.counters["updates"], result.is_published) == ("no_examples", 0, True)


def test_a_diverged_round_is_undone_and_reported_and_its_examples_are_not_repeated(run_job):
    def train_round(model, context):
        add_one(model, context)
        model["w"] += 1e9
        model["head"] += 1
        return 10

    result = run_job(create_model() | {"head": np.zeros(1)}, train_round, exclude=["head"])
    assert (result.counters["diverged_updates"], result.is_published, result.model["head"]) == (1, False, 0)
    assert run_job(create_model(), add_one, max_round_count=0).user_state == result.user_state == {"count": 1}


@pytest.mark.parametrize("key", ["z", "x0"])
def test_an_optimizer_with_a_copy_of_the_weights_needs_no_hook_and_no_heap_search(run_job, monkeypatch, key):
    """W20, W201 and W236: across restarts, the result is that of the same rounds without pushsum."""
    torch = pytest.importorskip("torch")
    from torch.optim.optimizer import _global_optimizer_pre_hooks

    from tests.training.test_optimizer_restores import AveragingOptimizer

    hook_ids = set(_global_optimizer_pre_hooks)
    monkeypatch.setattr(gc, "get_referrers", lambda *_: pytest.fail("the heap was searched"))

    def create_module():
        return torch.nn.ParameterDict({"w": torch.ones(3)})

    def train_round(module, context):
        assert set(_global_optimizer_pre_hooks) <= hook_ids and not module._load_state_dict_pre_hooks
        optimizer, module["w"].grad = AveragingOptimizer(module.parameters(), key), -torch.ones(3) / 8
        for _ in range(3):
            optimizer.step()
        return 3

    def restore_checkpoint(module, context):
        module.load_state_dict(create_module().state_dict())
        return 3

    expected = create_module()
    for _ in range(2):
        train_round(expected, None)
        run_job(create_module(), train_round)
    # W18, with no optimizer and no gradients.
    result = run_job(create_module(), restore_checkpoint, evaluate=compute_loss)
    assert result.model["w"].tolist() == pytest.approx(expected["w"].tolist())


def test_a_pytree_may_be_donated_also_in_a_dropped_round(run_job):
    jax = pytest.importorskip("jax")
    add_offset = jax.jit(lambda tree, offset: {"w": tree["w"] + offset}, donate_argnums=0)

    def train_round(tree, context):
        return add_offset(tree, [1, -5, 1][context.round_index]), 10

    result = run_job({"w": jax.numpy.ones(4)}, train_round, evaluate=compute_loss, max_round_count=3)
    assert (result.model["w"].tolist(), result.rejected_round_count) == ([3] * 4, 1)
    with pytest.raises(pushsum.InvalidInputError, match="trained_pytree"):
        run_job(result.model, lambda *_: 10)


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"model": create_model() | {"opt_state.z.w": np.ones(4)}}, "create the optimizer in train_round"),
        ({"model": "model.pt"}, "model must be"),
        ({"train_round": None}, "train_round must be a function"),
        ({"train_round": lambda *_: None}, "must return example_count"),
        ({"train_round": lambda *_: ({}, 1)}, "must return a dict of"),
        ({"train_round": lambda *_: ({"w": np.ones(5)}, 1)}, "has shape"),
        ({"evaluate": lambda model: model["w"].fill(0)}, "evaluate changed the parameters"),
        ({"evaluate": lambda model: model["w"]}, "as one number"),
        ({"evaluate": lambda _: np.nan}, "NaN before"),
        ({"transform_update": lambda _: {"w": 1}}, "of shape"),
        ({"max_loss_increase": -1}, "max_loss_increase"),
        ({"max_round_count": -1}, "max_round_count"),
        ({"deadline_s": "1"}, "deadline_s"),
        ({"settings": pushsum.TrainerSettings(5)}, "steps_per_update"),
    ],
)
def test_invalid_input_is_refused(run_job, options, message):
    with pytest.raises(pushsum.InvalidInputError, match=message):
        run_job(**{"model": create_model(), "train_round": add_one} | options)


@pytest.mark.parametrize("is_one_block", [True, False])
def test_first_rounds_count_as_their_mean_weighted_by_example_count(swarm_factory, tmp_path, is_one_block):
    """The three steps either wait for each other and form one block, or each is saved once the last has counted."""
    policy = "hold" if is_one_block else "upload"
    swarm = swarm_factory(
        min_aggregation_count=3, small_batch_policy=policy, staleness_limit_rounds=10**6, min_cohort_count=1
    )
    settings = pushsum.TrainerSettings(mix_timeout_rounds=1e6, overlap_threshold_rounds=1e6)
    barrier = threading.Barrier(3, timeout=60)
    listen = "127.0.0.1:0"

    def run_phone(index):
        def train_round(model, context):
            wait_until(lambda: seed.get_status().member_count == 4)
            barrier.wait()
            wait_until(lambda: is_one_block or seed.get_status().trainer_count == index - 1)
            return {"w": model["w"] + index}, 1000 * index

        options = {"credentials": paths[index], "listen": listen, "seeds": [seed.address], "max_round_count": 1}
        return pushsum.run_training_job(
            tmp_path / str(index), create_model(), train_round, weight=1000 * index, settings=settings, **options
        )

    paths = [swarm.enroll_device() for _ in range(4)]
    with pushsum.Peer(tmp_path / "seed", credentials=paths[0], model=create_model(), listen=listen) as seed:
        with ThreadPoolExecutor(3) as executor:
            assert [each.accepted_round_count for each in executor.map(run_phone, (1, 2, 3))] == [1] * 3
        wait_until(lambda: (seed.get_estimate().tensors["w"] != 1).all())
        assert seed.get_estimate().tensors["w"] == pytest.approx(1 + 14 / 6, rel=1e-2)


def test_a_step_that_is_exposed_during_the_suspend_is_counted(swarm_factory, tmp_path, monkeypatch):
    # As after a deadline or an interrupt, the job suspends without waiting for its last step.
    monkeypatch.setattr(_JobTrainer, "_load_published_estimate", lambda _: None)
    swarm, listen = swarm_factory(), "127.0.0.1:0"
    with pushsum.Peer(
        tmp_path / "seed", credentials=swarm.enroll_device(), model=create_model(), listen=listen
    ) as seed:
        options = {"credentials": swarm.enroll_device(), "listen": listen, "seeds": [seed.address]}
        result = pushsum.run_training_job(tmp_path / "phone", create_model(), add_one, max_round_count=1, **options)
    assert result.is_published
    assert (result.peer_counters["exposed_steps"], result.peer_counters["steps_published"]) == (1, 1)
    assert result.peer_counters["bytes_sent"] and result.peer_counters["disk_bytes_written"]


@pytest.mark.parametrize("end_reason", ["interrupted", "deadline"])
def test_a_job_that_ends_before_its_peer_opens_releases_the_directory(run_job, unreachable_address, end_reason):
    event, options = threading.Event(), {"seeds": [unreachable_address], "join_timeout_s": 1e6}
    if end_reason == "interrupted":
        event.set()
    result = run_job(create_model(), add_one, interrupt_event=event, deadline_s=0.5, **options)
    assert (result.end_reason, result.estimate, result.is_published) == (end_reason, None, False)
    assert run_job(create_model(), add_one, interrupt_event=event, deadline_s=0.5, **options).end_reason == end_reason


def test_a_job_spends_its_budget_at_once_and_wakes_in_the_first_slot_after_it(run_job):
    def train_round(model, context):
        model["w"] += 0.01 * rng.standard_normal(len(model["w"]))
        return 10

    rng, start_time = np.random.default_rng(0), time.time()
    schedule = pushsum.WakeSchedule(period_s=1e6, offset_s=start_time - 1e5, start_delay_s=1e5)
    options = {"budget": pushsum.Budget(duration_s=1e6, disk_bytes=8e7), "schedule": schedule, "max_round_count": None}
    first, second = (run_job({"w": np.ones(250_000)}, train_round, **options) for _ in range(2))
    assert first.peer_counters["disk_bytes_written"] > 3e7 and second.round_count == 0
    for result in (first, second):
        assert (result.end_reason, result.next_wake_time) == ("budget_spent", pytest.approx(start_time + 19e5, abs=1))


def test_a_round_that_the_budget_refuses_is_undone_and_its_examples_are_repeated(run_job, monkeypatch):
    def refuse_update(*_, **__):
        raise pushsum.BudgetError("the budget is spent")

    def train_round(model, context):
        model["head"] += 1
        if context.round_index:
            monkeypatch.setattr(pushsum.Peer, "submit_update", refuse_update)
        return add_one(model, context)

    result = run_job(create_model() | {"head": np.zeros(1)}, train_round, exclude=["head"], max_round_count=2)
    assert (result.round_count, result.accepted_round_count, result.is_published) == (2, 1, True)
    assert (result.user_state, result.model["head"]) == ({"count": 1}, 1)
    monkeypatch.undo()
    result = run_job(create_model(), add_one)
    assert (result.user_state, result.counters["updates"]) == ({"count": 2}, 1)
    assert result.model["w"] == pytest.approx(3, abs=0.01)


def test_a_deadline_must_leave_time_after_the_start_delay(run_job):
    with pytest.raises(pushsum.InvalidInputError, match="start_delay_s=180"):
        run_job(create_model(), add_one, schedule=pushsum.WakeSchedule(), deadline_s=200)
