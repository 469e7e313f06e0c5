"""H771: the replacement of a source whose reply has not arrived."""

from itertools import count
from math import inf
from types import SimpleNamespace

import pytest

from pushsum.base.saved_clock import SavedClock
from pushsum.overlay.clock import Clock
from pushsum.replication.slow_sources import SlowSources
from pushsum.rpc.caller import Progress
from pushsum.settings import SwarmSettings
from pushsum.wire.messages.calls import LinkLoad

PEER_IDS = count()


@pytest.fixture
def sources():
    """Those of a peer that has last measured a fast link."""
    clock = Clock(SavedClock(), SwarmSettings(), 0.0, 0.0)
    meter = SimpleNamespace(load=LinkLoad(2_500_000, 1))
    calls = SimpleNamespace(download_meter=meter, get_progress=lambda call: call.progress)
    connections = SimpleNamespace(requests=SimpleNamespace(overload_factor=1.0))
    return SlowSources(SimpleNamespace(clock=clock, calls=calls, connections=connections))


def count_replacements(sources, reply_review_count, max_count=20):
    """Return how many sources are replaced until one delivers, if each reply takes `reply_review_count` reviews."""

    def should_replace(peer_id, review_count):
        progress = Progress(review_count * sources.review_interval_s, 0.0, inf)
        call = SimpleNamespace(contact=SimpleNamespace(peer_id=peer_id), progress=progress)
        return sources.should_replace(call, has_reported_slow=False)

    for replaced_count, peer_id in zip(range(max_count), PEER_IDS, strict=False):
        if not any(should_replace(peer_id, each) for each in range(1, reply_review_count)):
            return replaced_count
    return max_count


def test_a_peer_whose_own_link_delays_every_reply_stops_replacing_sources(sources):
    assert count_replacements(sources, 12) == 4
    sources.record_download(12 * sources.review_interval_s)
    assert count_replacements(sources, 12) == 0


def test_a_prompt_download_restores_the_replacement_at_the_first_review(sources):
    count_replacements(sources, 12)
    sources.record_download(sources.review_interval_s)
    assert count_replacements(sources, 2) == 2


def test_silent_sources_raise_the_wait_only_to_a_limit(sources):
    assert count_replacements(sources, 200, max_count=10) == 10


def test_a_download_that_is_not_prompt_still_shortens_a_longer_wait(sources):
    count_replacements(sources, 100)
    sources.record_download(3 * sources.review_interval_s)
    assert count_replacements(sources, 8) == 1
