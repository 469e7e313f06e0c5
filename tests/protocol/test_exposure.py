"""While enough members train, no step goes up in a small sum. What is exposed otherwise is counted."""

from dataclasses import replace

import numpy as np
import pytest

from pushsum.fleet.metrics_window import decode_share
from pushsum.ledger.lineage import SHARE_INCREMENT
from pushsum.ledger.shares import read_block
from pushsum.node.handover import Throttle
from pushsum.peer.interface import DEFAULT_SUSPEND_TIMEOUT_S, DEFAULT_TIMEOUT_S
from pushsum.settings import SwarmSettings
from pushsum.testing.simulator.swarm_checks import wait_for_convergence
from pushsum.wire.messages import MaskedUpload, UploadInvitation, UploadOffer
from pushsum.wire.messages.metrics import MetricShare
from tests.protocol.support import (
    FixedWorkload,
    add_peer,
    create_swarm,
    get_protocol,
    list_owners,
    sum_counter,
    wait_until,
)
from tests.protocol.test_masked_uploads import list_mass_shares, record_messages

NAMES, SIZE = "abcdef", 1024
MODEL = {"v": np.full(SIZE, -1.0), "w": np.full(3 * SIZE, -1.0)}


def create_group(stripe_count=1, **settings):
    swarm = create_swarm(
        NAMES, workload=FixedWorkload(MODEL), stripe_count=stripe_count, min_aggregation_count=4, **settings
    )
    return swarm, sorted(set(NAMES) - set(list_owners(swarm)))


def submit_steps(swarm, names, *, tensor_name="v", size=None, as_step=True, has_base=False):
    """Save an update of the first `size` values of `tensor_name` on each of `names`."""
    for name in names:
        delta = {key: np.zeros_like(values) for key, values in MODEL.items()}
        values = delta[tensor_name][:size]
        values += np.random.default_rng([ord(name), int(swarm.scheduler.now)]).normal(0, 0.1, len(values))
        swarm.submit_update(name, delta, as_step=as_step, has_base=has_base)


def list_exposed_invitations(sent):
    return [each for _, _, each in sent if isinstance(each, UploadInvitation) and each.is_exposed]


def test_steps_wait_for_members_that_train_slowly():
    swarm, _ = create_group()
    swarm.run_rounds(12)
    for round_index in range(37):
        submit_steps(swarm, NAMES if round_index % 12 == 0 else "ab")
        swarm.run_rounds(1)
    wait_for_convergence(swarm)
    assert sum_counter(swarm, "exposed_uploads") == 0


@pytest.mark.parametrize(
    ("earlier_step_count", "idle_rounds", "step_count"),
    [(0, 16, 3), (2, 45, 3), pytest.param(0, 16, 1, marks=pytest.mark.xfail(reason="H19", strict=True))],
)
def test_idle_time_before_a_run_does_not_delay_its_last_step(earlier_step_count, idle_rounds, step_count):
    swarm, _ = create_group()
    for _ in range(earlier_step_count):
        submit_steps(swarm, NAMES)
        swarm.run_rounds(1)
    swarm.run_rounds(idle_rounds)
    for names in [NAMES] * step_count + ["a"]:
        submit_steps(swarm, names)
        swarm.run_rounds(1)
    swarm.run_rounds(5)
    assert swarm.devices["a"].get_status().mixed_update_index == earlier_step_count + step_count + 1


@pytest.mark.parametrize("is_training_slow", [False, True])
def test_the_base_of_a_first_step_tells_idle_time_from_slow_training(is_training_slow):
    swarm, _ = create_group()
    swarm.run_rounds(0 if is_training_slow else 16)
    for name in NAMES:
        swarm.devices[name].get_estimate()
    swarm.run_rounds(16 if is_training_slow else 0)
    for names in (NAMES, "a"):
        submit_steps(swarm, names, has_base=True)
        swarm.run_rounds(1)
    swarm.run_rounds(5)
    assert swarm.devices["a"].get_status().mixed_update_index == (1 if is_training_slow else 2)


def test_the_last_step_converges_once_the_others_have_stopped():
    swarm, _ = create_group()
    for names in [NAMES] * 6 + ["a"]:
        submit_steps(swarm, names)
        swarm.run_rounds(2)
    assert wait_for_convergence(swarm) < 10
    assert sum_counter(swarm, "exposed_uploads") == 1


@pytest.mark.parametrize("kind", ["suspend", "leave", "throttle"])
@pytest.mark.parametrize("has_more_steps", [True, False])
def test_a_handover_waits_for_a_full_batch_within_its_timeout(kind, has_more_steps):
    swarm, members = create_group()
    submit_steps(swarm, NAMES)
    swarm.run_rounds(2)
    sent, device = record_messages(swarm), swarm.devices[members[0]]
    submit_steps(swarm, device.name)
    core = device.node.core
    if kind == "throttle":
        device.node.throttle = Throttle.HAND_OVER
    else:
        device.hand_over(6 * swarm.period_s, is_permanent=kind == "leave")
    swarm.run_rounds(2.2)
    submit_steps(swarm, NAMES.replace(device.name, "") if has_more_steps else "")
    wait_until(swarm, lambda: core.phase in ("suspended", "left", "dormant"), 6)
    assert len(list_exposed_invitations(sent)) == (not has_more_steps)


def test_a_stripe_that_one_member_changes_goes_up_in_a_full_batch_of_like_offers():
    swarm, members = create_group(stripe_count=4)
    sent, typist = record_messages(swarm), members[0]
    for _ in range(3):
        submit_steps(swarm, typist, tensor_name="w")
        submit_steps(swarm, NAMES.replace(typist, ""), tensor_name="w", size=SIZE)
        swarm.run_rounds(2)
    assert swarm.devices[typist].get_status().mixed_update_index == 3
    assert sum_counter(swarm, "exposed_uploads") == 0
    peaks = [each.declarations[0].peak for *_, each in sent if isinstance(each, UploadOffer) and each.stripe_index == 3]
    assert len(peaks) >= 15
    assert max(peaks) <= 2.1 * min(peaks)
    wait_for_convergence(swarm)


def test_an_owner_does_not_count_its_own_step_while_enough_others_train():
    swarm, members = create_group()
    submit_steps(swarm, NAMES)
    swarm.run_rounds(2)
    sent = record_messages(swarm)
    for names in ([*list_owners(swarm), *members[:3]], members[3]):
        submit_steps(swarm, names)
        swarm.run_rounds(2)
    batch_ids = [each.batch_id for _, _, each in sent if isinstance(each, MaskedUpload)]
    assert (len(batch_ids), len(set(batch_ids))) == (4, 1)


@pytest.mark.parametrize("policy", ["upload", "hold"])
@pytest.mark.parametrize("is_owner", [False, True])
@pytest.mark.parametrize("size", [None, 16])
def test_a_tensor_that_one_member_updates_is_held_or_counted(policy, is_owner, size):
    swarm, members = create_group(small_batch_policy=policy)
    (name,) = set(list_owners(swarm)) if is_owner else members[:1]
    submit_steps(swarm, name, tensor_name="w", size=size, as_step=False)
    submit_steps(swarm, NAMES.replace(name, ""), as_step=False)
    swarm.run_rounds(5)
    tensors = swarm.devices[members[1]].get_estimate().tensors
    assert tensors["v"].std() > 0.01
    assert (tensors["w"][:size].std() > 0.005) == sum_counter(swarm, "exposed_uploads") == (policy == "upload")


@pytest.mark.parametrize("policy", ["upload", "hold"])
def test_updates_that_a_peer_saved_while_alone_go_up_masked(policy):
    swarm, _ = create_group(small_batch_policy=policy)
    swarm.add_host("x", [])
    device = add_peer(swarm, "x", None)
    submit_steps(swarm, "x")
    swarm.run_rounds(2)
    assert device.get_estimate().tensors["v"].std() > 0.05
    sent = record_messages(swarm)
    device.stop()
    device.config = replace(device.config, seeds=swarm.devices["b"].config.seeds)
    device.start()
    for _ in range(12):
        submit_steps(swarm, NAMES)
        swarm.run_rounds(1)
    wait_for_convergence(swarm)
    shares = list_mass_shares([each for each in sent if each[0] == "x"])
    blocks = [read_block(share.block, device.state.stripes) for share in shares]
    assert all(np.abs(scale * values).max() < 0.02 for _, values, scale in blocks)
    assert device.get_status().counters["aggregated_uploads"] == 1


@pytest.mark.parametrize("value", [-1.0, -2.0])
def test_a_joined_model_that_differs_is_counted(value):
    swarm, _ = create_group()
    add_peer(swarm, "x", value)
    wait_for_convergence(swarm)
    assert sum_counter(swarm, "unmasked_join_uploads") == sum_counter(swarm, "exposed_uploads") == (value != -1.0)


@pytest.mark.parametrize("mixing", ["groups", "pairs"])
def test_a_sequence_number_does_not_count_updates(mixing):
    swarm, sequences = create_swarm("ab", workload=FixedWorkload(MODEL), mixing=mixing), []
    for _ in range(20):
        submit_steps(swarm, "a")
        sequences.append(swarm.devices["a"].state.ledger.head.sequence % SHARE_INCREMENT)
    assert min(np.diff(sequences)) > 0
    assert len(set(np.diff(sequences))) > 4


@pytest.mark.xfail(reason="P1", strict=True, raises=AssertionError)
def test_the_only_update_of_a_group_is_not_exposed():
    swarm, members = create_group()
    sent = record_messages(swarm)
    submit_steps(swarm, members[0])
    wait_for_convergence(swarm)
    assert not any(share.kind.has_update for share in list_mass_shares(sent))


@pytest.mark.xfail(reason="P1", strict=True, raises=AssertionError)
def test_a_suspend_with_the_default_timeout_exposes_no_step():
    swarm, members = create_group()
    submit_steps(swarm, NAMES)
    swarm.run_rounds(2)
    sent, device = record_messages(swarm), swarm.devices[members[0]]
    submit_steps(swarm, device.name)
    device.hand_over(DEFAULT_SUSPEND_TIMEOUT_S, is_permanent=False)
    swarm.run_rounds(1.5)
    submit_steps(swarm, NAMES.replace(device.name, ""))
    swarm.run_rounds(2)
    assert not list_exposed_invitations(sent)


@pytest.mark.xfail(reason="P2", strict=True, raises=AssertionError)
def test_a_joined_model_goes_up_masked():
    swarm, _ = create_group()
    sent = record_messages(swarm)
    add_peer(swarm, "x", -2.0)
    wait_for_convergence(swarm)
    assert not list_mass_shares([each for each in sent if each[0] == "x"])


@pytest.mark.xfail(reason="P3", strict=True, raises=AssertionError)
def test_no_share_has_the_metric_value_of_one_peer():
    swarm, _ = create_group(metrics_window_s=60)
    sent, values = record_messages(swarm), {name: 10.0**index for index, name in enumerate(NAMES)}
    for name, value in values.items():
        get_protocol(swarm, name).metrics.recorder.record_value("loss", value, 1)
    swarm.run_rounds(12)
    masses = [mass for *_, each in sent if isinstance(each, MetricShare) for mass in decode_share(each)]
    assert not {value.mean for mass in masses for value in mass.values.values()} & set(values.values())


def test_a_handover_keeps_a_part_of_any_timeout_for_its_publish():
    swarm, members = create_group()
    for _ in range(3):
        submit_steps(swarm, NAMES)
        swarm.run_rounds(12)
    sent, device = record_messages(swarm), swarm.devices[members[0]]
    submit_steps(swarm, device.name)
    device.hand_over(12 * swarm.period_s, is_permanent=False)
    wait_until(swarm, lambda: list_exposed_invitations(sent), 8)


def test_the_last_step_of_a_run_is_published_within_the_default_timeout():
    swarm, members = create_group()
    for _ in range(6):
        submit_steps(swarm, NAMES)
        swarm.run_rounds(1)
    submit_steps(swarm, members[0])
    swarm.run_rounds(DEFAULT_TIMEOUT_S / SwarmSettings().round_period_s)
    assert swarm.devices[members[0]].get_status().mixed_update_index == 7


@pytest.mark.parametrize("mixing", ["groups", "pairs"])
@pytest.mark.parametrize("is_closing", [False, True])
def test_a_window_with_own_metric_values_counts_as_one_exposure(mixing, is_closing):
    swarm = create_swarm("abc", workload=FixedWorkload(MODEL), mixing=mixing, metrics_window_s=60)
    swarm.devices["a"].call(lambda core, now: core.record_metric("loss", 1, 1))
    if is_closing:
        swarm.devices["a"].call(lambda core, now: core.hand_over_metrics(now))
    swarm.run_rounds(18)
    assert sum_counter(swarm, "unmasked_metric_shares") == sum_counter(swarm, "exposed_uploads") == 1
