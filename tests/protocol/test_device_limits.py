"""Other peers enforce the limits in a certificate. A modified peer is one that does not obey its own."""

from dataclasses import replace

import pytest

from pushsum.accounts.manifest import Manifest
from pushsum.accounts.sums import Lane
from pushsum.base.device_limits import NO_LIMITS, DeviceLimits
from pushsum.base.weights import to_units
from pushsum.errors import ProtocolError
from pushsum.roster.limit_checks import check_upload
from pushsum.wire.messages.offers import OfferList
from pushsum.wire.packed_offers import decode_offers, encode_offers
from tests.protocol.support import (
    add_peer,
    assert_converges_to,
    create_swarm,
    get_connection,
    get_peer_id,
    restart_peer,
    submit_update,
    sum_counter,
)

LIMITS = DeviceLimits(max_weight=10, is_steps_only=True)


def create_limited_swarm(*, is_modified, **settings):
    """Return a swarm of a, b and the limited phone, which owns no stripe."""
    swarm = create_swarm("ab", stripe_count=1, min_cohort_count=1, **settings)
    swarm.add_host("phone", ["a", "b"], is_dial_only=True)
    swarm.hosts["phone"].host.limits = LIMITS
    device = add_peer(swarm, "phone")
    assert_converges_to(swarm, 1.0)
    if is_modified:
        device.limits = NO_LIMITS
        restart_peer(swarm, "phone")
        assert_converges_to(swarm, 1.0)
    return swarm


def assert_refused(swarm, reason):
    swarm.run_rounds(20)
    statuses = [swarm.devices[name].get_status() for name in "ab"]
    assert any(reason in (each.last_refusal or "") for each in statuses)
    for name in "ab":
        assert swarm.devices[name].get_estimate().tensors["w"] == pytest.approx(1.0, rel=1e-3)


@pytest.mark.parametrize("mixing", ["auto", "pairs"])
def test_a_step_at_the_limit_counts(mixing):
    swarm = create_limited_swarm(is_modified=False, mixing=mixing)
    submit_update(swarm, "phone", 2.0, step_weight=10)
    assert_converges_to(swarm, 3.0)
    assert not sum_counter(swarm, "connections_refused")


@pytest.mark.parametrize("mixing", ["auto", "pairs"])
@pytest.mark.parametrize(("step_weight", "reason"), [(11, "at most 10, got 11"), (None, "only training steps")])
def test_a_forbidden_update_of_a_modified_peer_does_not_count(mixing, step_weight, reason):
    swarm = create_limited_swarm(is_modified=True, mixing=mixing)
    submit_update(swarm, "phone", 2.0, step_weight=step_weight)
    assert_refused(swarm, reason)


@pytest.mark.parametrize(("step_weight", "reason"), [(11, "at most 10, got 11"), (None, "only training steps")])
def test_an_aggregator_refuses_an_upload_that_exceeds_its_offer(step_weight, reason):
    def understate_offers(sender, receiver, message):
        if sender != "phone" or not isinstance(message, OfferList):
            return message
        offers = [(replace(offer, step_weight=1.0, has_update=False), 0) for offer, _ in decode_offers(message)]
        return next(encode_offers(offers))

    swarm = create_limited_swarm(is_modified=True)
    # The join then records no new step weight.
    submit_update(swarm, "phone", 0.0, step_weight=10)
    assert_converges_to(swarm, 1.0)
    swarm.network.intercept = understate_offers
    submit_update(swarm, "phone", 2.0, step_weight=step_weight)
    assert_refused(swarm, reason)


@pytest.mark.parametrize("mixing", ["auto", "pairs"])
def test_a_join_of_a_modified_peer_above_the_limit_does_not_count(mixing):
    swarm = create_swarm("ab", stripe_count=1, mixing=mixing)
    swarm.add_host("phone", ["a", "b"], is_dial_only=True)
    swarm.hosts["phone"].host.limits = LIMITS
    add_peer(swarm, "phone", 5.0, weight=1000)
    assert_refused(swarm, "at most 10, got 1000")
    assert [swarm.devices[name].get_status().member_count for name in "ab"] == [2, 2]


def test_a_peer_resumes_after_a_renewal_has_lowered_its_limit_below_its_steps():
    swarm = create_limited_swarm(is_modified=False)
    device = swarm.devices["phone"]
    receipt = submit_update(swarm, "phone", 100.0, step_weight=10)
    device.stop()
    swarm.run_rounds(5)
    device.limits = swarm.hosts["phone"].host.limits = DeviceLimits(max_weight=2)
    device.start()
    submit_update(swarm, "phone", 2.0, step_weight=2)
    assert_converges_to(swarm, 3.0)
    assert device.get_receipt(receipt.update_id).scale == 0
    assert not sum_counter(swarm, "connections_refused")


def test_a_limited_successor_may_upload_the_update_of_a_heavier_leaver():
    swarm = create_limited_swarm(is_modified=False)
    name = next(each for each in "ab" if get_connection(swarm, each, "phone"))
    sender = get_connection(swarm, name, "phone")
    own, inherited = (Manifest.from_range(get_peer_id(swarm, each), 1, 2) for each in ("phone", "a"))
    check_upload(sender, Lane.UPDATE, inherited, to_units(100), has_update=True)
    for lane, manifest in ((Lane.UPDATE, own), (Lane.STEP, inherited)):
        with pytest.raises(ProtocolError, match="at most 10, got 100"):
            check_upload(sender, lane, manifest, to_units(100), has_update=True)
