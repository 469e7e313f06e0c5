"""The backoff, the token bucket and the bounded dictionary."""

import pytest

from pushsum.base.limits import BoundedDict, TokenBucket, compute_backoff_s


def test_backoff_grows_to_its_maximum_and_never_overflows():
    assert [compute_backoff_s(0.5, count, 3) for count in (0, 1, 2, 3, 10**9)] == [0.5, 1, 2, 3, 3]
    assert compute_backoff_s(1, 2, factor=4) == 16


@pytest.mark.parametrize("now", [0.0, 0.3, 1e7 + 0.1])
def test_token_bucket_admits_its_capacity_and_then_its_rate(now):
    bucket = TokenBucket()
    counts = [sum(bucket.try_take(now + elapsed_s, 0.1, 8) for _ in range(20)) for elapsed_s in (0, 0.05, 0.3, 100)]
    assert counts == [8, 0, 3, 8]


def test_overdrawn_token_bucket_returns_when_it_is_refilled():
    bucket = TokenBucket()
    assert [bucket.reserve(now, cost_s=3, capacity_s=4) for now in (10, 10, 11, 100)] == [9, 12, 15, 99]


def test_bounded_dictionary_evicts_the_least_recently_put_key():
    entries = BoundedDict(2)
    for index, key in enumerate("abac"):
        entries.put(key, index)
    assert list(entries.items()) == [("a", 2), ("c", 3)]
