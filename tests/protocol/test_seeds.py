"""Phones that know only dedicated seeds."""

import pytest

from pushsum.core.audit import JOIN_REPORT_SERIALIZER
from pushsum.testing.simulator.swarm_checks import wait_for_convergence
from pushsum.wire.messages import AuditRequest
from pushsum.wire.messages.catch_up import CatchUpRequest
from pushsum.wire.messages.reports import JoinList, JoinsRequest
from tests.protocol.faults import find_body, record_messages
from tests.protocol.support import (
    add_peer,
    assert_converges_to,
    create_swarm,
    fill_tensor,
    get_node,
    list_owners,
    restart_peer,
    submit_update,
    wait_until,
)

SEEDS = ["seed0", "seed1"]


def add_phone(swarm, name, value=1.0, *, seeds=SEEDS, nat_kind="home", **options):
    return add_peer(swarm, name, value, seeds=seeds, nat_kind=nat_kind, **options)


def create_seeded_swarm(nat_kinds, **options):
    swarm = create_swarm("", marker_count=64, **options)
    for name in SEEDS:
        swarm.add_seed(name)
    for index, nat_kind in enumerate(nat_kinds):
        add_phone(swarm, f"phone{index}", nat_kind=nat_kind)
    if nat_kinds:
        assert assert_converges_to(swarm, 1.0) <= 10
    return swarm


def replace_seeds(swarm):
    for seed in swarm.seeds.values():
        seed.stop(is_power_lost=True, destroys_disk=True)
        seed.start()


def count_relayed_bytes(swarm):
    return sum(seed.config.host.counters["relay_bytes"] for seed in swarm.seeds.values())


@pytest.mark.parametrize("mixing", ["auto", "pairs"])
@pytest.mark.parametrize("nat_kinds", [["home"] * 2, ["symmetric"] * 3, ["home"] * 6 + ["symmetric", "none"]])
def test_the_first_phones_form_one_swarm(mixing, nat_kinds):
    swarm = create_seeded_swarm(nat_kinds, mixing=mixing)
    submit_update(swarm, "phone0", len(nat_kinds))
    assert_converges_to(swarm, 2.0)
    assert {each.get_status().member_count for each in swarm.devices.values()} == {len(nat_kinds)}


def test_a_seed_carries_no_model_data_between_phones_that_can_punch():
    swarm = create_seeded_swarm(["home"] * 8)
    submit_update(swarm, "phone0", 8.0)
    assert_converges_to(swarm, 2.0)
    assert count_relayed_bytes(swarm) == 0
    for seed in swarm.seeds.values():
        assert {name for name in +seed.config.host.counters if name.endswith("_bytes")} == {"control_bytes"}


def test_first_phones_that_all_adopt_found_one_swarm():
    swarm = create_seeded_swarm([])
    for index in range(5):
        add_phone(swarm, f"phone{index}", 3.0, adopt=True)
    wait_until(swarm, lambda: any(each.history.has_joined for each in swarm.devices.values()), max_rounds=5)
    assert_converges_to(swarm, 3.0)


@pytest.mark.parametrize("nat_kind", ["home", "symmetric", "none"])
def test_a_new_phone_adopts_through_seeds_that_have_just_lost_their_disks(nat_kind):
    swarm = create_seeded_swarm([nat_kind] * 5)
    swarm.run_rounds(10)
    replace_seeds(swarm)
    add_phone(swarm, "new", 100.0, adopt=True)
    assert assert_converges_to(swarm, 1.0) <= 8


def test_a_new_phone_founds_nothing_while_all_members_are_offline():
    swarm = create_seeded_swarm(["home"] * 2)
    for device in [*swarm.devices.values(), *swarm.seeds.values()]:
        device.stop(is_power_lost=True)
    for seed in swarm.seeds.values():
        seed.start()
    devices = [add_phone(swarm, name, 100.0, adopt=True) for name in "ab"]
    assert not swarm.run_rounds(20, lambda: any(each.history.has_joined for each in devices))
    for name in ("phone0", "phone1"):
        swarm.devices[name].start()
    assert_converges_to(swarm, 1.0)


def test_a_phone_that_reaches_only_seeds_is_not_current():
    swarm = create_seeded_swarm(["home"] * 3)
    for device in swarm.devices.values():
        device.stop()
    swarm.devices["phone0"].start()
    swarm.run_rounds(20)
    status = swarm.devices["phone0"].get_status()
    assert not (status.is_current or status.connection_count)
    assert "dedicated seed" in swarm.devices["phone0"].node.core.list_seed_failures()["seed0:7400"]


def test_the_first_contact_lasts_until_a_member_has_the_join():
    swarm = create_seeded_swarm(["home"] * 3)
    device = add_phone(swarm, "new")
    wait_until(swarm, lambda: not device.node.core.is_making_first_contact)
    assert device.get_status().join_copy_count


def test_a_restarted_phone_finds_the_swarm_while_one_seed_is_down():
    swarm = create_seeded_swarm(["home"] * 4)
    swarm.seeds["seed0"].stop(is_power_lost=True)
    swarm.run_rounds(5)
    restart_peer(swarm, "phone0")
    submit_update(swarm, "phone1", 4.0)
    assert assert_converges_to(swarm, 2.0) <= 6


def test_phones_with_different_seeds_merge_if_the_seeds_know_each_other():
    swarm = create_swarm("")
    swarm.add_seed("seed0")
    swarm.add_seed("seed1", SEEDS)
    for index in range(8):
        add_phone(swarm, f"phone{index}", 2.0 * (index % 2), seeds=[SEEDS[index % 2]])
    assert_converges_to(swarm, 1.0)


def test_a_phone_that_cannot_punch_prefers_a_public_member_as_its_relay():
    swarm = create_seeded_swarm(["home"] * 4 + ["symmetric"] * 2 + ["none"])
    swarm.run_rounds(30)
    byte_count = count_relayed_bytes(swarm)
    submit_update(swarm, "phone4", 7.0)
    assert_converges_to(swarm, 2.0)
    assert count_relayed_bytes(swarm) == byte_count


@pytest.mark.parametrize("is_power_lost", [False, True])
def test_phones_keep_averaging_after_all_seeds_and_then_an_owner_have_stopped(is_power_lost):
    swarm = create_seeded_swarm(["home"] * 24)
    swarm.run_rounds(5)
    for seed in swarm.seeds.values():
        seed.stop(is_power_lost=is_power_lost)
    swarm.run_rounds(6)
    swarm.devices[list_owners(swarm)[0]].stop(is_power_lost=True)
    for device in swarm.list_running():
        submit_update(swarm, device.name, 24 / 23)
    assert assert_converges_to(swarm, 2.0) <= 12


def test_a_seed_passes_on_a_generation_whose_model_comes_from_a_member():
    swarm = create_seeded_swarm(["home"] * 3)
    swarm.devices["phone0"].stop()
    swarm.publish_generation("phone1", fill_tensor(swarm.workload.get_model(0), 5.0))
    wait_for_convergence(swarm)
    for name in ("phone1", "phone2"):
        swarm.devices[name].stop()
    swarm.devices["phone0"].start()
    wait_until(swarm, lambda: swarm.devices["phone0"].state.download, max_rounds=1)
    for name in ("phone1", "phone2"):
        swarm.devices[name].start()
    assert_converges_to(swarm, 5.0)


@pytest.mark.parametrize("mixing", ["auto", "pairs"])
@pytest.mark.parametrize("joined_value", [0.0, 1.0, -50.0])
def test_new_phones_do_not_dilute_the_plain_updates_of_a_sleeping_swarm(joined_value, mixing):
    swarm, old_names = create_seeded_swarm(["home"] * 2, min_cohort_count=1, mixing=mixing), ["phone0", "phone1"]
    for _ in range(5):
        for name in old_names:
            submit_update(swarm, name, 1.0, as_step=True)
        swarm.run_rounds(8)
    submit_update(swarm, "phone0", 4.0)
    assert_converges_to(swarm, 8.0)
    for name in old_names:
        swarm.devices[name].stop()
    for name in "xy":
        add_phone(swarm, name, joined_value)
    swarm.run_rounds(20)
    for name in old_names:
        swarm.devices[name].start()
    swarm.run_rounds(40)
    assert_converges_to(swarm, 8.0)


@pytest.mark.parametrize("mixing", ["auto", "pairs"])
def test_new_phones_with_one_stripe_of_a_sleeping_swarm_wait_for_the_other(mixing):
    def drop_second_stripe(sender, receiver, message):
        body = find_body(message)
        return None if sender in "xy" and isinstance(body, CatchUpRequest) and body.stripe_index else message

    swarm, old_names = create_seeded_swarm(["home"] * 2, min_cohort_count=1, mixing=mixing), ["phone0", "phone1"]
    for _ in range(5):
        for name in old_names:
            submit_update(swarm, name, 1.0, as_step=True)
        swarm.run_rounds(8)
    submit_update(swarm, "phone0", 4.0)
    assert_converges_to(swarm, 8.0)
    swarm.network.intercept = drop_second_stripe
    for name in "xy":
        add_phone(swarm, name, -50.0)
    swarm.run_rounds(3)
    for name in old_names:
        swarm.devices[name].stop()
    swarm.network.intercept = None
    swarm.run_rounds(20)
    assert [bool(each.branches) for each in swarm.devices["x"].state.replica.progress] == [True, False]
    assert not get_node(swarm, "x").is_current
    for name in old_names:
        swarm.devices[name].start()
    swarm.run_rounds(40)
    assert_converges_to(swarm, 8.0)


def restart_new_phones_without_seeds(mixing="auto"):
    """Return a trained swarm at 8 that sleeps. Its new phones "x" and "y" have restarted while all seeds are down."""
    swarm = create_seeded_swarm(["none"] * 2, min_cohort_count=1, mixing=mixing)
    for _ in range(5):
        for name in ("phone0", "phone1"):
            submit_update(swarm, name, 1.0, as_step=True)
        swarm.run_rounds(8)
    submit_update(swarm, "phone0", 4.0)
    assert_converges_to(swarm, 8.0)
    for name in ("phone0", "phone1"):
        swarm.devices[name].stop()
    for name in "xy":
        add_phone(swarm, name, nat_kind="none")
    swarm.run_rounds(10)
    for seed in swarm.seeds.values():
        seed.stop(is_power_lost=True, destroys_disk=False)
    for name in "xy":
        swarm.devices[name].stop(is_power_lost=True)
    for name in "xy":
        swarm.devices[name].start()
    swarm.run_rounds(20)
    assert get_node(swarm, "x").engine.online_peer_count == 2
    return swarm


def test_new_phones_that_restart_while_the_seeds_are_down_do_not_dilute_a_sleeping_swarm():
    swarm = restart_new_phones_without_seeds()
    for host in (*swarm.seeds.values(), swarm.devices["phone0"], swarm.devices["phone1"]):
        host.start()
    swarm.run_rounds(40)
    assert_converges_to(swarm, 8.0)


def test_new_phones_stop_waiting_for_the_trained_model_once_the_seeds_are_emptied():
    swarm = restart_new_phones_without_seeds()
    assert not get_node(swarm, "x").is_current
    for seed in swarm.seeds.values():
        seed.start()
    replace_seeds(swarm)
    wait_until(swarm, lambda: all(get_node(swarm, name).is_current for name in "xy"), max_rounds=60)


@pytest.mark.parametrize("is_replaced", [False, True])
def test_new_phones_do_not_train_their_own_model_into_that_of_a_sleeping_swarm(is_replaced):
    def train_phones(names, value):
        for _ in range(5):
            for name in names:
                submit_update(swarm, name, value, as_step=True)
            swarm.run_rounds(2)

    swarm, old_names = create_seeded_swarm(["home"] * 2, min_cohort_count=1), ["phone0", "phone1"]
    train_phones(old_names, 1.0)
    assert_converges_to(swarm, 6.0)
    for name in old_names:
        swarm.devices[name].stop()
    for seed in swarm.seeds.values():
        seed.stop(is_power_lost=True, destroys_disk=is_replaced)
        seed.start()
    for name in "xy":
        add_phone(swarm, name, -50.0)
    swarm.run_rounds(10)
    train_phones("xy", 0.0)
    for name in old_names:
        swarm.devices[name].start()
    swarm.run_rounds(40)
    assert_converges_to(swarm, 6.0)


@pytest.mark.parametrize("nat_kind", ["home", "none"])
def test_first_downloads_cost_no_budget_while_a_host_can_serve_them(nat_kind):
    swarm = create_seeded_swarm([], size=4096)
    add_phone(swarm, "host", nat_kind="none")
    for index in range(6):
        add_phone(swarm, f"phone{index}", nat_kind=nat_kind, has_budget=True)
    assert_converges_to(swarm, 1.0)
    sent = record_messages(swarm)
    for index in range(6, 10):
        sent.clear()
        name = f"phone{index}"
        device = add_phone(swarm, name, adopt=True, has_budget=True)
        wait_until(swarm, lambda device=device: device.state.replica.has_joined, max_rounds=2)
        assert {sender for sender, receiver, phase, _ in sent if receiver == name and phase} == {"host"}
        assert_converges_to(swarm, 1.0)


def test_a_current_peer_that_lacks_joins_lists_no_devices():
    def drop_joins(sender, receiver, message):
        has_joins = isinstance(message, JoinList) or isinstance(find_body(message), JoinsRequest)
        return None if has_joins and "a" in (sender, receiver) else message

    def count_devices():
        dispatcher = swarm.devices["a"].node.core._dispatcher
        parts = dispatcher._encode_report(AuditRequest((), should_list_devices=True))
        return len(JOIN_REPORT_SERIALIZER.decode(b"".join(parts)).devices)

    swarm = create_swarm("bca")
    swarm.network.intercept = drop_joins
    add_peer(swarm, "d")
    swarm.run_rounds(6)
    assert get_node(swarm, "a").is_current
    assert count_devices() == 0
    swarm.network.intercept = None
    wait_until(swarm, lambda: count_devices() == 4)


def test_a_new_phone_that_meets_a_waiting_one_before_a_seed_dilutes_no_update():
    swarm, old_names = create_seeded_swarm(["home"] * 2, min_cohort_count=1, stripe_count=8), ["phone0", "phone1"]
    for _ in range(5):
        for name in old_names:
            submit_update(swarm, name, 1.0, as_step=True)
        swarm.run_rounds(8)
    submit_update(swarm, "phone0", 4.0)
    assert_converges_to(swarm, 8.0)
    for name in old_names:
        swarm.devices[name].stop()
    add_phone(swarm, "x", -50.0, nat_kind="none")
    swarm.run_rounds(10)
    for seed in swarm.seeds.values():
        seed.stop()
    add_phone(swarm, "y", -50.0, seeds=["x", *SEEDS], nat_kind="none")
    swarm.run_rounds(10)
    for device in (*swarm.seeds.values(), *(swarm.devices[name] for name in old_names)):
        device.start()
    swarm.run_rounds(40)
    assert_converges_to(swarm, 8.0)


@pytest.mark.parametrize("mixing", ["auto", "pairs"])
def test_new_phones_pass_on_and_save_the_statement_of_the_seeds(mixing):
    swarm = restart_new_phones_without_seeds(mixing)
    for name, seed_name in ("ux", "vu", "wv"):
        add_phone(swarm, name, -50.0, seeds=[seed_name], nat_kind="none")
        swarm.run_rounds(5)
        for stopped_name in "xy" if name == "u" else seed_name:
            swarm.devices[stopped_name].stop()
    swarm.devices["v"].start()
    swarm.run_rounds(20)
    assert not any(get_node(swarm, name).is_current for name in "vw")
    for host in (*swarm.seeds.values(), *(swarm.devices[name] for name in ("phone0", "phone1", *"xyu"))):
        host.start()
    swarm.run_rounds(40)
    assert_converges_to(swarm, 8.0)


def test_a_phone_that_lists_no_seed_stops_waiting_once_the_seeds_are_emptied():
    swarm = restart_new_phones_without_seeds()
    add_phone(swarm, "z", seeds=["x"], nat_kind="none")
    swarm.run_rounds(10)
    assert swarm.devices["z"].state.has_swarm_trained
    for seed in swarm.seeds.values():
        seed.start()
    replace_seeds(swarm)
    wait_until(swarm, lambda: all(get_node(swarm, name).is_current for name in "xyz"), max_rounds=60)
    assert not any(swarm.devices[name].state.has_swarm_trained for name in "xyz")
