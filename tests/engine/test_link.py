"""How many large downloads a peer admits and starts at once."""

from types import SimpleNamespace

import pytest

from pushsum.base.saved_clock import SavedClock
from pushsum.overlay.clock import Clock
from pushsum.replication.link import Downlink, Uplink
from pushsum.rpc.calls import RequestState
from pushsum.settings import SwarmSettings


@pytest.fixture
def clock():
    return Clock(SavedClock(), SwarmSettings(round_period_s=1.0), 0.0, 0.0)


def count_admissions(clock, uplink, round_count, is_delivered=lambda index: False):
    """Ask 20 times a round. Download `index` ends at once if `is_delivered(index)`, and otherwise never."""
    count = 0
    for tick in range(20 * round_count):
        clock.set_time(tick / 20)
        uplink.advance()
        if uplink.try_admit(tick, 0):
            state = RequestState.DELIVERED if is_delivered(count) else RequestState.ANSWERED
            uplink.record_download(SimpleNamespace(state=state, is_delivered=is_delivered(count)), is_caller_slow=False)
            count += 1
    return count


def test_an_uplink_on_which_nothing_finishes_admits_logarithmically_many_downloads(clock):
    assert count_admissions(clock, Uplink(clock, lambda: False), 30) == 9


def test_downloads_that_a_later_one_overtakes_no_longer_count(clock):
    assert count_admissions(clock, Uplink(clock, lambda: False), 2, lambda index: index >= 3) >= 33


def test_the_stripes_of_a_slow_peer_download_in_turns(clock):
    downlink = Downlink(clock, lambda: True)
    assert [downlink.try_start(index, 7) for index in range(4)] == [True, True, False, False]
    downlink.release(0)
    assert [downlink.try_start(index, 7) for index in (0, 3, 2)] == [False, False, True]
    # Downloads that stall let the others start.
    clock.set_time(2.0)
    assert [downlink.try_start(index, 7) for index in (3, 0)] == [True, True]
