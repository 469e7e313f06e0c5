"""While enough peers train, no step goes up in a small sum. What is exposed otherwise is counted."""

from collections import Counter
from dataclasses import replace

import numpy as np
import pytest

from pushsum.base.phases import Throttle
from pushsum.peer.interface import DEFAULT_SUSPEND_TIMEOUT_S, DEFAULT_TIMEOUT_S
from pushsum.settings import SwarmSettings
from pushsum.testing.simulator.swarm_checks import wait_for_convergence
from tests.protocol.faults import expect_failure, get_counters, record_messages
from tests.protocol.support import FixedWorkload, add_peer, create_swarm, list_owners, sum_counter, wait_until

NAMES, SIZE = "abcdef", 1024
MODEL = {"v": np.full(SIZE, -1.0), "w": np.full(3 * SIZE, -1.0)}
SHORT_WAIT = expect_failure("known limit: under 32 members, only a peer with a budget waits for a full batch")
for_each_budget = pytest.mark.parametrize("has_budget", [True, pytest.param(False, marks=SHORT_WAIT)])


def create_trainers(stripe_count=1, has_budget=False, **settings):
    """Return a swarm of six in which a batch needs four, and the peers that own no stripe."""
    swarm = create_swarm(
        "", workload=FixedWorkload(MODEL), stripe_count=stripe_count, min_aggregation_count=4, **settings
    )
    for name in NAMES:
        add_peer(swarm, name, None, has_budget=has_budget)
    wait_for_convergence(swarm)
    return swarm, sorted(set(NAMES) - set(list_owners(swarm)))


def submit_steps(swarm, names, *, tensor_name="v", size=None, as_step=True, has_base=False):
    """Save an update of the first `size` values of `tensor_name` on each of `names`."""
    for name in names:
        delta = {key: np.zeros_like(values) for key, values in MODEL.items()}
        values = delta[tensor_name][:size]
        values += np.random.default_rng([ord(name), int(swarm.scheduler.now)]).normal(0, 0.1, len(values))
        swarm.submit_update(name, delta, as_step=as_step, has_base=has_base)


def wait_for_agreement(swarm, max_rounds=10):
    """Run until every step is published, and all peers serve the same estimate."""

    def has_agreed():
        cores = [(each.node.core, each.node.now) for each in swarm.list_running()]
        is_published = all(core.has_mixed(core.state.receipts.count, now) for core, now in cores)
        return is_published and len({core.node.engine.get_estimate().tobytes() for core, _ in cores}) == 1

    wait_until(swarm, has_agreed, max_rounds)


@for_each_budget
def test_steps_wait_for_members_that_train_slowly(has_budget):
    swarm, _ = create_trainers(has_budget=has_budget)
    swarm.run_rounds(12)
    for round_index in range(37):
        submit_steps(swarm, NAMES if round_index % 12 == 0 else "ab")
        swarm.run_rounds(1)
    swarm.run_rounds(10)
    assert min(device.get_status().mixed_update_index for device in swarm.devices.values()) == 4
    assert sum_counter(swarm, "exposed_uploads") == 0


def test_first_steps_with_a_budget_wait_if_the_members_can_fill_a_batch():
    swarm, _ = create_trainers(has_budget=True)
    swarm.run_rounds(12)
    for name in NAMES:
        submit_steps(swarm, name)
        swarm.run_rounds(4 * (name < "d"))
    wait_for_agreement(swarm)
    assert sum_counter(swarm, "exposed_uploads") == 0


@pytest.mark.parametrize("phone_count", [3, 5])
def test_first_steps_with_a_budget_wait_while_phones_keep_joining(phone_count):
    swarm = create_swarm("a", workload=FixedWorkload(MODEL), stripe_count=1, min_aggregation_count=5)
    for name in NAMES[1 : 1 + phone_count]:
        add_peer(swarm, name, None, has_budget=True)
        swarm.run_rounds(1)
        submit_steps(swarm, name)
        swarm.run_rounds(4)
    wait_for_agreement(swarm)
    assert sum_counter(swarm, "exposed_uploads") == (3 if phone_count == 3 else 0)


@pytest.mark.parametrize(("earlier_step_count", "idle_rounds", "step_count"), [(0, 16, 3), (2, 45, 3), (0, 16, 1)])
def test_idle_time_before_a_run_does_not_delay_its_last_step(earlier_step_count, idle_rounds, step_count):
    swarm, _ = create_trainers()
    for _ in range(earlier_step_count):
        submit_steps(swarm, NAMES)
        swarm.run_rounds(1)
    swarm.run_rounds(idle_rounds)
    for names in [NAMES] * step_count + ["a"]:
        submit_steps(swarm, names)
        swarm.run_rounds(1)
    swarm.run_rounds(5)
    assert swarm.devices["a"].get_status().mixed_update_index == earlier_step_count + step_count + 1


@pytest.mark.parametrize("has_budget", [True, False])
@pytest.mark.parametrize("is_training_slow", [False, True])
def test_a_lone_second_step_waits_visibly_only_with_a_budget(is_training_slow, has_budget):
    swarm, _ = create_trainers(has_budget=has_budget)
    swarm.run_rounds(0 if is_training_slow else 16)
    for name in NAMES:
        swarm.devices[name].get_estimate()
    swarm.run_rounds(16 if is_training_slow else 0)
    submit_steps(swarm, NAMES, has_base=True)
    wait_for_agreement(swarm)
    submit_steps(swarm, "a", has_base=True)
    swarm.run_rounds(1)
    swarm.run_rounds(5)
    status = swarm.devices["a"].get_status()
    assert (status.mixed_update_index, status.is_waiting_for_batch) == (1 if has_budget else 2, has_budget)


def test_the_last_step_converges_once_the_others_have_stopped():
    swarm, _ = create_trainers()
    for names in [NAMES] * 6 + ["a"]:
        submit_steps(swarm, names)
        swarm.run_rounds(2)
    wait_for_agreement(swarm, 9)
    assert sum_counter(swarm, "exposed_uploads") == 1


def begin_handover_with_step(kind, has_budget, timeout_rounds=6):
    """Return a trained swarm, and the name, core and counters of a peer that hands over with a step."""
    swarm, (name, *_) = create_trainers(has_budget=has_budget)
    submit_steps(swarm, NAMES)
    swarm.run_rounds(2)
    device, counters = swarm.devices[name], get_counters(swarm, name)
    submit_steps(swarm, name)
    core = device.node.core
    if kind == "throttle":
        device.set_throttle(Throttle.HAND_OVER)
    else:
        device.hand_over(timeout_rounds * swarm.period_s, is_permanent=kind == "leave")
    return swarm, name, core, counters


@for_each_budget
@pytest.mark.parametrize("kind", ["suspend", "leave", "throttle"])
def test_a_handover_waits_for_a_full_batch_within_its_timeout(kind, has_budget):
    swarm, name, core, counters = begin_handover_with_step(kind, has_budget)
    swarm.run_rounds(2.2)
    submit_steps(swarm, NAMES.replace(name, ""))
    wait_until(swarm, lambda: core.phase in ("suspended", "left", "dormant"), 6)
    assert (counters["aggregated_uploads"], counters["exposed_uploads"]) == (2, 0)


@pytest.mark.parametrize("kind", ["suspend", "leave", "throttle"])
def test_a_handover_without_a_budget_publishes_a_lone_step_and_counts_it(kind):
    swarm, _, core, counters = begin_handover_with_step(kind, has_budget=False)
    wait_until(swarm, lambda: core.phase in ("suspended", "left", "dormant"), 6)
    assert counters["exposed_uploads"] == 1


@pytest.mark.parametrize("kind", ["suspend", "leave"])
def test_a_handover_with_a_budget_neither_exposes_nor_drops_a_lone_step(kind):
    swarm, name, core, counters = begin_handover_with_step(kind, has_budget=True)
    swarm.run_rounds(8)
    assert (core.phase, counters["exposed_uploads"]) == ("active", 0)
    submit_steps(swarm, NAMES.replace(name, ""))
    wait_until(swarm, lambda: counters["steps_published"] == 2)
    assert counters["exposed_uploads"] == 0


@for_each_budget
def test_a_suspend_with_the_default_timeout_exposes_no_step(has_budget):
    timeout_rounds = DEFAULT_SUSPEND_TIMEOUT_S / SwarmSettings().round_period_s
    swarm, name, _, counters = begin_handover_with_step("suspend", has_budget, timeout_rounds)
    swarm.run_rounds(1.5)
    submit_steps(swarm, NAMES.replace(name, ""))
    swarm.run_rounds(2)
    assert counters["exposed_uploads"] == 0


def test_a_stripe_that_one_member_changes_goes_up_in_a_full_batch():
    swarm, members = create_trainers(stripe_count=4)
    typist = members[0]
    for _ in range(3):
        submit_steps(swarm, typist, tensor_name="w")
        submit_steps(swarm, NAMES.replace(typist, ""), tensor_name="w", size=SIZE)
        swarm.run_rounds(2)
    assert swarm.devices[typist].get_status().mixed_update_index == 3
    assert sum_counter(swarm, "exposed_uploads") == 0
    wait_for_agreement(swarm)


def test_an_aggregator_does_not_count_its_own_step_while_enough_others_train():
    swarm, members = create_trainers(has_budget=True)
    submit_steps(swarm, NAMES)
    swarm.run_rounds(2)
    sent = record_messages(swarm)
    for names in ([*list_owners(swarm), *members[:3]], members[3]):
        submit_steps(swarm, names)
        swarm.run_rounds(2)
    assert list(Counter(receiver for _, receiver, phase, _ in sent if phase == "upload").values()) == [4]


@pytest.mark.parametrize("policy", ["upload", "hold"])
@pytest.mark.parametrize("is_owner", [False, True])
@pytest.mark.parametrize("size", [None, 16])
def test_a_tensor_that_one_member_updates_is_held_or_counted(policy, is_owner, size):
    swarm, members = create_trainers(small_batch_policy=policy)
    (name,) = set(list_owners(swarm)) if is_owner else members[:1]
    submit_steps(swarm, name, tensor_name="w", size=size, as_step=False)
    submit_steps(swarm, NAMES.replace(name, ""), as_step=False)
    swarm.run_rounds(5)
    tensors = swarm.devices[members[1]].get_estimate().tensors
    assert tensors["v"].std() > 0.01
    assert (tensors["w"][:size].std() > 0.005) == sum_counter(swarm, "exposed_uploads") == (policy == "upload")


@pytest.mark.parametrize("as_step", [False, True])
def test_members_that_must_hold_their_updates_cost_the_others_no_attempt(as_step):
    swarm, members = create_trainers(small_batch_policy="hold")
    submit_steps(swarm, members[:2], tensor_name="w", as_step=as_step)
    submit_steps(swarm, sorted(set(NAMES) - set(members[:2])), as_step=as_step)
    swarm.run_rounds(3)
    tensors = swarm.devices[members[2]].get_estimate().tensors
    assert tensors["v"].std() > 0.01 and tensors["w"].std() < 1e-3
    assert sum_counter(swarm, "batches_failed") == sum_counter(swarm, "exposed_uploads") == 0


@pytest.mark.parametrize("policy", ["upload", "hold"])
@expect_failure("a peer without seeds settles its own step, which then spreads unmasked")
def test_updates_that_a_peer_saved_while_alone_go_up_masked(policy):
    swarm, _ = create_trainers(small_batch_policy=policy)
    swarm.add_host("x", [])
    device = add_peer(swarm, "x", None)
    submit_steps(swarm, "x")
    swarm.run_rounds(2)
    assert device.get_estimate().tensors["v"].std() > 0.05
    device.stop()
    device.config = replace(device.config, seeds=swarm.devices["b"].config.seeds)
    device.start()
    for _ in range(12):
        submit_steps(swarm, NAMES)
        swarm.run_rounds(1)
    wait_for_agreement(swarm)
    assert get_counters(swarm, "x")["aggregated_uploads"] == 1


@pytest.mark.parametrize("as_step", [False, True])
def test_an_update_that_a_peer_settles_alone_is_counted(as_step):
    swarm, _ = create_trainers()
    swarm.add_host("x", [])
    add_peer(swarm, "x", None)
    submit_steps(swarm, "x", as_step=as_step)
    swarm.run_rounds(2)
    assert get_counters(swarm, "x")["unconnected_uploads"] == sum_counter(swarm, "unconnected_uploads") == 1


@pytest.mark.parametrize(("join_count", "expected_count"), [(3, 3), (4, 0)])
def test_joined_models_are_counted_unless_they_fill_a_batch(join_count, expected_count):
    swarm, _ = create_trainers()
    for index in range(join_count):
        add_peer(swarm, f"x{index}", 2.0 + index)
    wait_for_convergence(swarm)
    assert sum_counter(swarm, "unmasked_join_uploads") == expected_count


@pytest.mark.parametrize("value", [-1.0, pytest.param(-2.0, marks=expect_failure("exposed_uploads omits joins"))])
def test_a_joined_model_that_differs_is_counted(value):
    swarm, _ = create_trainers()
    add_peer(swarm, "x", value)
    wait_for_convergence(swarm)
    assert sum_counter(swarm, "unmasked_join_uploads") == sum_counter(swarm, "exposed_uploads") == (value != -1.0)


@expect_failure("known limit: a lone update goes up alone unless the policy is hold")
def test_the_only_update_of_a_swarm_is_not_exposed():
    swarm, members = create_trainers()
    submit_steps(swarm, members[0])
    wait_for_agreement(swarm)
    assert sum_counter(swarm, "exposed_uploads") == 0


@expect_failure("known limit: a lone join has no batch to hide in")
def test_a_joined_model_goes_up_masked():
    swarm, _ = create_trainers()
    add_peer(swarm, "x", -2.0)
    wait_for_convergence(swarm)
    assert sum_counter(swarm, "unmasked_join_uploads") == 0


def test_a_handover_keeps_a_part_of_any_timeout_for_its_publish():
    swarm, members = create_trainers()
    for _ in range(3):
        submit_steps(swarm, NAMES)
        swarm.run_rounds(12)
    device = swarm.devices[members[0]]
    submit_steps(swarm, device.name)
    device.hand_over(12 * swarm.period_s, is_permanent=False)
    wait_until(swarm, lambda: device.node is None, 8)


def test_the_last_step_of_a_run_is_published_within_the_default_timeout():
    swarm, members = create_trainers()
    for _ in range(6):
        submit_steps(swarm, NAMES)
        swarm.run_rounds(1)
    submit_steps(swarm, members[0])
    swarm.run_rounds(DEFAULT_TIMEOUT_S / SwarmSettings().round_period_s)
    assert swarm.devices[members[0]].get_status().mixed_update_index == 7
