"""Pairs in the simulator: slow peers, NAT, adoption, handovers, generations and signed settings."""

from dataclasses import replace
from types import SimpleNamespace

import pytest

from pushsum.base.documents import DocumentKind
from pushsum.fleet.signed_settings import SignedSettings, encode_settings
from pushsum.pairs.exchanges import _Transfer
from pushsum.pairs.proxy import Proxy, ProxyClient
from pushsum.rpc.calls import CallState
from pushsum.settings import SwarmSettings
from pushsum.testing.simulator.documents import sign_document
from pushsum.testing.simulator.marked_workload import MarkedWorkload
from pushsum.testing.simulator.network import LinkModel
from pushsum.testing.simulator.scheduler import Scheduler
from pushsum.testing.simulator.swarm import Swarm, SwarmConfig
from pushsum.testing.simulator.swarm_checks import check_audit, complete_handover, wait_for_convergence
from pushsum.testing.simulator.traffic import find_body
from pushsum.wire.messages.batches import MassRequest
from tests.protocol.support import (
    add_peer,
    assert_converges_to,
    create_swarm,
    fill_tensor,
    find_non_owner,
    get_node,
    submit_update,
    sum_counter,
    wait_for_delivery,
    wait_until,
)


@pytest.fixture
def swarm():
    return create_swarm("abcd", mixing="pairs")


def get_counter(swarm, name, counter_name):
    return swarm.devices[name].get_status().counters.get(counter_name, 0)


def add_slow_peer(swarm, slowdown=10.0, has_budget=False):
    """Return the halves that the new peer "slow" has sent before it has found a proxy."""
    add_peer(swarm, "slow", slowdown=slowdown, has_budget=has_budget)
    swarm.run_rounds(25)
    return get_counter(swarm, "slow", "halves_sent")


@pytest.mark.parametrize(("slowdown", "has_budget"), [(10.0, False), (1.0, True)])
def test_a_slow_or_budgeted_peer_uploads_once_to_a_proxy_and_exchanges_nothing(swarm, slowdown, has_budget):
    half_count = add_slow_peer(swarm, slowdown, has_budget)
    upload_count = get_counter(swarm, "slow", "proxied_uploads")
    for name in swarm.devices:
        submit_update(swarm, name, 2.0)
    assert assert_converges_to(swarm, 3.0) <= 6
    assert get_counter(swarm, "slow", "halves_sent") == half_count
    assert get_counter(swarm, "slow", "proxied_uploads") == upload_count + swarm.config.stripe_count


def test_the_update_of_a_slow_peer_counts_once_if_its_proxy_restarts(swarm):
    add_slow_peer(swarm)
    counts = {name: get_counter(swarm, name, "shares_received") for name in "abcd"}

    def list_proxies():
        return [name for name, count in counts.items() if get_counter(swarm, name, "shares_received") > count]

    submit_update(swarm, "slow", 5.0)
    swarm.run_rounds(0.01)
    proxy_name = list_proxies()[0]
    swarm.devices[proxy_name].stop(is_power_lost=True)
    swarm.run_rounds(8)
    swarm.devices[proxy_name].start()
    assert_converges_to(swarm, 2.0)


def test_the_step_of_a_slow_peer_is_published_through_a_proxy(swarm):
    add_slow_peer(swarm)
    submit_update(swarm, "slow", 5.0, as_step=True)
    swarm.run_rounds(8)
    assert [each.get_estimate().tensors["w"][0] for each in swarm.list_running()] == pytest.approx([6.0] * 5, rel=1e-3)


def test_peers_behind_nat_exchange_with_each_other():
    swarm = create_swarm("a", mixing="pairs")
    for name, nat_kind in zip("bcde", ("home", "home", "symmetric", "symmetric"), strict=True):
        add_peer(swarm, name, 6.0, nat_kind=nat_kind)
    assert_converges_to(swarm, 5.0)
    for name in "bcde":
        submit_update(swarm, name, 5.0)
    swarm.run_rounds(1)
    assert_converges_to(swarm, 9.0)
    assert all(get_counter(swarm, name, "halves_sent") for name in swarm.devices)


def test_an_adoption_keeps_the_average(swarm):
    submit_update(swarm, "a", 8.0)
    assert_converges_to(swarm, 3.0)
    # The oracle cannot tell an adopted estimate from the fractions in it.
    swarm.oracle = None
    add_peer(swarm, "e", 100.0, adopt=True)
    swarm.run_rounds(10)
    assert [each.get_estimate().tensors["w"][0] for each in swarm.list_running()] == pytest.approx([3.0] * 5, rel=1e-3)
    assert check_audit(swarm).averaged_weight == 5


@pytest.mark.parametrize("is_permanent", [False, True])
def test_an_update_stays_after_a_handover_and_the_loss_of_its_disk(swarm, is_permanent):
    for name in swarm.devices:
        submit_update(swarm, name, 2.0)
    complete_handover(swarm, "a", is_permanent=is_permanent)
    if not is_permanent:
        swarm.destroy_disk("a")
    assert_converges_to(swarm, 3.0)


def test_a_generation_replaces_the_updates_of_a_running_epoch(swarm):
    for name in swarm.devices:
        submit_update(swarm, name, 2.0)
    wait_for_delivery(swarm, "sum", is_lost=False)
    swarm.publish_generation("b", fill_tensor(swarm.workload.get_model(0), 10.0))
    assert_converges_to(swarm, 10.0)
    submit_update(swarm, "c", 4.0)
    assert_converges_to(swarm, 11.0)


def test_signed_settings_change_the_mixing_in_both_directions_under_load(swarm):
    for version, (mixing, counter_name) in enumerate([("auto", "batches_summed"), ("pairs", "pair_exchanges")], 1):
        for name in swarm.devices:
            submit_update(swarm, name, 1.0)
        wait_for_delivery(swarm, "sum" if mixing == "auto" else "upload", is_lost=False)
        content = encode_settings(SignedSettings(version, replace(swarm.config.settings, mixing=mixing), {}))
        swarm.devices["c"].install_document(sign_document(DocumentKind.SETTINGS, version, content))
        wait_until(
            swarm, lambda mixing=mixing: all(each.node.core.settings.mixing == mixing for each in swarm.list_running())
        )
        count = sum_counter(swarm, counter_name)
        for name in swarm.devices:
            submit_update(swarm, name, 1.0)
        assert_converges_to(swarm, 1.0 + 2 * version)
        assert sum_counter(swarm, counter_name) > count
    assert check_audit(swarm).averaged_weight == 4


def test_a_peer_whose_link_alone_is_slow_leaves_the_exchanges():
    swarm = create_swarm("abcdef", size=2000, stripe_count=1, mixing="pairs")
    name = find_non_owner(swarm)
    swarm.network.hosts[name].bytes_per_s = 2000
    for each in swarm.devices:
        submit_update(swarm, each, 1.0)
    assert_converges_to(swarm, 2.0)
    assert [each for each in swarm.devices if get_node(swarm, each).engine.is_slow] == [name]
    half_count = get_counter(swarm, name, "halves_sent")
    for each in swarm.devices:
        submit_update(swarm, each, 1.0)
    assert_converges_to(swarm, 3.0)
    assert get_counter(swarm, name, "halves_sent") == half_count


def test_a_link_is_slow_if_its_transfers_outlast_their_epochs():
    swarm = create_swarm("ab", size=2000, stripe_count=1, mixing="pairs")
    exchanges = get_node(swarm, "a").engine._mixer._exchanges
    exchanges.speed.record_partner(10**9)
    started_at = exchanges._context.clock.now - swarm.period_s
    for size_bytes in (4000, 0, 0, 0):
        call = SimpleNamespace(is_finished=True, state=CallState.CANCELLED)
        exchanges._transfers.append(_Transfer(call, started_at, (1,), size_bytes))
    exchanges._finish_calls()
    assert exchanges.speed.is_slow


def test_peers_whose_only_link_is_a_slow_public_peer_find_each_other():
    swarm = create_swarm("", mixing="pairs")
    add_peer(swarm, "public", slowdown=10.0)
    add_peer(swarm, "fast", nat_kind="symmetric")
    swarm.run_rounds(20)
    add_peer(swarm, "slow", 4.0, slowdown=10.0, nat_kind="symmetric")
    assert_converges_to(swarm, 2.0)
    submit_update(swarm, "slow", 3.0)
    assert assert_converges_to(swarm, 3.0) <= 6


def create_slow_swarm(parameter_count):
    """Return a swarm whose links of 20 Mbit/s carry a model as if it had `parameter_count` values."""
    links = LinkModel(2.5e6, 0.05, 1.0)
    config = SwarmConfig(SwarmSettings(mixing="pairs"), links, 1, None, 0.01, chunk_size_bytes=512)
    swarm = Swarm(config, MarkedWorkload({"w": 2000}, "float64", 1, 0, stripe_count=1, marker_count=32), Scheduler())
    for name in "abcde":
        add_peer(swarm, name)
    wait_for_convergence(swarm)
    swarm.network.links = replace(links, model_scale=parameter_count / 2000)
    return swarm


def test_links_with_a_few_exchanges_a_round_keep_halving():
    swarm = create_slow_swarm(2e6)
    for name in swarm.devices:
        swarm.submit_update(name)
    wait_for_convergence(swarm)
    assert not sum_counter(swarm, "epochs_bypassed")


@pytest.mark.parametrize("is_permanent", [False, True])
def test_a_stopping_author_hands_its_update_to_the_owner_without_an_epoch(is_permanent):
    swarm = create_swarm("abcd", stripe_count=1, mixing="pairs")
    name = find_non_owner(swarm)
    half_count = sum(get_counter(swarm, each, "halves_sent") for each in swarm.devices if each != name)
    submit_update(swarm, name, 4.0)
    complete_handover(swarm, name, is_permanent=is_permanent)
    assert_converges_to(swarm, 2.0)
    assert sum_counter(swarm, "epochs_bypassed") == 1
    assert sum(get_counter(swarm, each.name, "halves_sent") for each in swarm.list_running()) == half_count


@pytest.mark.parametrize("is_permanent", [False, True])
def test_only_a_stopping_author_uploads_to_a_batch(is_permanent):
    swarm, member_names = create_swarm("abcdef", stripe_count=1, mixing="pairs"), set()

    def record_member(sender, receiver, message):
        if isinstance(find_body(message), MassRequest):
            member_names.add(receiver)
        return message

    swarm.network.intercept = record_member
    name = find_non_owner(swarm)
    for each in swarm.devices:
        submit_update(swarm, each, 1.0)
    complete_handover(swarm, name, is_permanent=is_permanent)
    assert_converges_to(swarm, 2.0)
    for device in swarm.list_running():
        submit_update(swarm, device.name, 1.2)
    assert_converges_to(swarm, 3.0)
    assert member_names == {name}
    assert sum_counter(swarm, "batches_summed") == 1


def test_an_entry_that_a_proxy_holds_does_not_block_later_ones(swarm, monkeypatch):
    add_slow_peer(swarm)
    # The proxy keeps the first update, and then every neighbor seems slow.
    with monkeypatch.context() as patch:
        patch.setattr(Proxy, "take_offers", lambda *_, **__: [])
        patch.setattr(Proxy, "take_hosted", lambda *_: [])
        submit_update(swarm, "slow", 5.0)
        swarm.run_rounds(12)
        patch.setattr(ProxyClient, "list_proxies", lambda _: [])
        submit_update(swarm, "slow", 10.0)
        swarm.run_rounds(25)
        assert swarm.devices["a"].get_estimate().tensors["w"][0] == pytest.approx(3.0, rel=1e-3)
    assert_converges_to(swarm, 4.0)


@pytest.mark.parametrize("mixing", ["groups", "pairs"])
def test_the_first_read_of_a_lone_peer_has_its_update(mixing):
    swarm = create_swarm("a", mixing=mixing)
    for expected_value in (2.0, 3.0):
        submit_update(swarm, "a", 1.0)
        assert swarm.devices["a"].get_estimate().tensors["w"] == pytest.approx(expected_value, rel=1e-3)
