"""How many large downloads a peer admits and starts at once."""

from functools import partial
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


def queue_replies(clock, bytes_per_s):
    """Return an uplink with three admitted downloads of 100 bytes, their requests, and the times of their replies."""
    uplink, times = Uplink(clock, lambda: False, lambda: bytes_per_s), []
    requests = [SimpleNamespace(state=RequestState.PENDING, is_delivered=False) for _ in range(3)]

    def send_reply(request):
        request.state = RequestState.ANSWERED
        times.append(clock.now)

    for index, request in enumerate(requests):
        assert uplink.try_admit(index, 0)
        uplink.record_download(request, is_caller_slow=False)
        uplink.queue_reply(partial(send_reply, request), 100)
    assert not uplink.try_admit(3, 0)
    return uplink, requests, times


@pytest.mark.parametrize(("bytes_per_s", "spacing_s"), [(0, 0.0), (5000, 0.017), (1, 0.05)])
def test_replies_are_spaced_by_their_time_on_the_link_up_to_a_limit(clock, bytes_per_s, spacing_s):
    uplink, _, times = queue_replies(clock, bytes_per_s)
    for tick in range(2000):
        clock.set_time(tick / 10_000)
        uplink.advance()
    assert times == pytest.approx([0, spacing_s, 2 * spacing_s], abs=3e-4)


def test_a_reply_does_not_wait_on_an_idle_link(clock):
    uplink, requests, times = queue_replies(clock, 1)
    requests[0].state, requests[0].is_delivered = RequestState.DELIVERED, True
    uplink.advance()
    assert times == [0, 0]
