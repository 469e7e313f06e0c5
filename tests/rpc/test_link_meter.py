"""The attribution of a slow transfer to one of its ends."""

import pytest

from pushsum.base.saved_clock import SavedClock
from pushsum.overlay.clock import Clock
from pushsum.rpc.link_meter import LinkMeter
from pushsum.settings import SwarmSettings
from pushsum.wire.messages.calls import LinkLoad

SIZE_BYTES, FAST_BYTES_PER_S, SLOW_BYTES_PER_S = 250_000, 2_500_000, 250_000
IDLE_FAST_LINK = LinkLoad(FAST_BYTES_PER_S, 1)


@pytest.fixture
def clock():
    return Clock(SavedClock(), SwarmSettings(), 0.0, 0.0)


def run_transfers(clock, meter, peer_ids, bytes_per_s, partner=IDLE_FAST_LINK):
    """Run one transfer with each of `peer_ids` at the same time, each at `bytes_per_s`."""
    transfers = [meter.start_transfer(each) for each in peer_ids]
    clock.set_time(clock.now + SIZE_BYTES / bytes_per_s)
    for transfer in transfers:
        meter.finish_transfer(transfer, SIZE_BYTES)
        meter.record_rate(transfer, bytes_per_s, SIZE_BYTES, partner)


def test_two_partners_with_spare_capacity_show_a_limit_which_one_fast_transfer_ends(clock):
    meter = LinkMeter(clock)
    for _ in range(3):
        run_transfers(clock, meter, [1], SLOW_BYTES_PER_S)
    assert meter.limit is None
    run_transfers(clock, meter, [2], SLOW_BYTES_PER_S)
    assert meter.limit == pytest.approx(SLOW_BYTES_PER_S)
    run_transfers(clock, meter, [3], FAST_BYTES_PER_S)
    assert meter.limit is None and meter.load.bytes_per_s == pytest.approx(FAST_BYTES_PER_S, abs=1)


@pytest.mark.parametrize("partner", [LinkLoad(SLOW_BYTES_PER_S, 1), LinkLoad(FAST_BYTES_PER_S, 10), LinkLoad(0, 1)])
def test_a_slow_busy_or_unmeasured_partner_shows_no_limit(clock, partner):
    meter = LinkMeter(clock)
    for peer_id in range(8):
        run_transfers(clock, meter, [peer_id], SLOW_BYTES_PER_S, partner)
    assert meter.limit is None


def test_transfers_that_share_a_fast_link_show_no_limit(clock):
    meter = LinkMeter(clock)
    run_transfers(clock, meter, range(10), SLOW_BYTES_PER_S)
    assert meter.limit is None and meter.load == LinkLoad(FAST_BYTES_PER_S, 10)


def test_a_short_outage_after_a_fast_transfer_shows_no_limit(clock):
    meter = LinkMeter(clock)
    run_transfers(clock, meter, [1], FAST_BYTES_PER_S)
    run_transfers(clock, meter, [1, 2], SIZE_BYTES / (2 * clock.period_s))
    assert meter.limit is None


def test_a_limit_ends_once_the_partners_are_as_slow(clock):
    meter = LinkMeter(clock)
    meter.restore_limit(SLOW_BYTES_PER_S, SIZE_BYTES, clock.now)
    for peer_id in range(24):
        run_transfers(clock, meter, [peer_id], SLOW_BYTES_PER_S, LinkLoad(SLOW_BYTES_PER_S, 1))
    assert meter.limit is None


def test_inline_replies_keep_confirming_a_limit(clock):
    meter, size_bytes, bytes_per_s = LinkMeter(clock), 20_000, 50_000
    for round_index in range(1, 41):
        for index in range(8):
            duration_s = (index + 1) * size_bytes / bytes_per_s
            clock.set_time(round_index * clock.period_s + duration_s)
            meter.record_delivery(clock.now - duration_s, size_bytes)
            meter.record_inline_rate(index, duration_s, size_bytes, 8 - index, IDLE_FAST_LINK)
        assert bytes_per_s <= round(meter.limit) <= 2 * bytes_per_s
