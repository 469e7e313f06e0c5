"""Exact arithmetic on the totals of a window, and the vector in which they are masked.

Totals are fixed-point integers that cover the whole range of `record_metric`, and a vector has their 32-bit digits. All
vectors therefore have the same extent. A measured extent would show the aggregator each member's values within 9%.
"""

from collections.abc import Iterable, Mapping, Sequence
from dataclasses import astuple
from fractions import Fraction
from itertools import islice

import numpy as np
import xxhash

from pushsum.base.arrays import Float64Array
from pushsum.codec.masked_sums import measure_extent
from pushsum.metrics.results import MetricsWindow, MetricValue
from pushsum.wire.messages.metrics import (
    CENSUS_DIGIT_COUNT,
    EXAMPLE_DIGIT_COUNT,
    MAX_NAME_COUNT,
    MIN_CONTRIBUTOR_COUNT,
    WEIGHTED_DIGIT_COUNT,
    Census,
    MetricLayout,
    MetricSum,
    MetricTotal,
)

# Float64 adds 2**21 digits exactly.
_DIGIT_BITS = 32
MAX_DIGIT = 2**_DIGIT_BITS - 1
# Half of the digits follow the binary point.
_WEIGHTED_SCALE = 2 ** (_DIGIT_BITS * WEIGHTED_DIGIT_COUNT // 2)
_EXAMPLE_SCALE = 2 ** (_DIGIT_BITS * EXAMPLE_DIGIT_COUNT // 2)
VECTOR_EXTENT = measure_extent(np.array([float(MAX_DIGIT)]), (0, 1))


def hash_name(name: str) -> int:
    return xxhash.xxh3_64_intdigest(name.encode()) >> 1


def select_names(names: Iterable[str]) -> list[str]:
    """Return those of `names` that a window has room for. Every peer prefers the same ones."""
    return sorted(names, key=hash_name)[:MAX_NAME_COUNT]


def convert_to_total(value: MetricValue, peer_id: int) -> MetricTotal:
    example_units = round(Fraction(value.example_count) * _EXAMPLE_SCALE)
    weighted_units = round(Fraction(value.mean) * example_units * _WEIGHTED_SCALE / _EXAMPLE_SCALE)
    return MetricTotal(weighted_units, example_units, (peer_id,))


def add_totals(first: Mapping[str, MetricTotal], second: Mapping[str, MetricTotal]) -> dict[str, MetricTotal]:
    totals = dict(first)
    for name, added in second.items():
        total = totals.get(name, MetricTotal())
        totals[name] = MetricTotal(
            total.weighted_units + added.weighted_units,
            total.example_units + added.example_units,
            tuple(sorted({*total.contributor_ids, *added.contributor_ids})[:MIN_CONTRIBUTOR_COUNT]),
        )
    return totals


def has_enough_contributors(totals: Mapping[str, MetricTotal], min_count: int) -> bool:
    return all(len(each.contributor_ids) >= min_count for each in totals.values())


def scale_totals(totals: Mapping[str, MetricTotal], factor: Fraction) -> dict[str, MetricTotal]:
    """Return `totals` with the same means, and example counts that are multiplied by `factor` and rounded."""
    scaled = {}
    for name, total in totals.items():
        example_units = int(total.example_units * factor)
        weighted_units = int(Fraction(total.weighted_units * example_units, total.example_units or 1))
        scaled[name] = MetricTotal(weighted_units, example_units)
    return scaled


def encode_vector(layout: MetricLayout, census: Census, totals: Mapping[str, MetricTotal]) -> Float64Array:
    by_hash, digits = {hash_name(name): total for name, total in totals.items()}, list(astuple(census))
    for total in (by_hash.get(key, MetricTotal()) for key in layout.name_hashes):
        digits += _split_digits(total.weighted_units, WEIGHTED_DIGIT_COUNT)
        digits += _split_digits(total.example_units, EXAMPLE_DIGIT_COUNT)
    return np.array(digits, np.float64)


def decode_vector(vector: Float64Array, names: Sequence[str]) -> tuple[Census, dict[str, MetricTotal]] | None:
    """Return the content of a sum of vectors with the layout of `names`, or None if no such sum equals `vector`."""
    if not len(vector) or np.abs(vector).max() >= 2**53 or (vector != np.rint(vector)).any():
        return None
    digits = iter(map(int, vector))
    counts = list(islice(digits, CENSUS_DIGIT_COUNT))
    totals = {}
    for name in names:
        weighted_units = _join_digits(islice(digits, WEIGHTED_DIGIT_COUNT))
        totals[name] = MetricTotal(weighted_units, _join_digits(islice(digits, EXAMPLE_DIGIT_COUNT)))
    if min(counts) < 0 or any(each.example_units < 0 for each in totals.values()):
        return None
    return Census(*counts), {name: total for name, total in totals.items() if total.example_units}


def select_disjoint_sums(sums: Iterable[MetricSum]) -> tuple[list[MetricSum], set[int]]:
    """Return sums that have no entry in common, preferring large ones, and the ids of their entries."""
    selected: list[MetricSum] = []
    entry_ids: set[int] = set()
    for each in sorted(sums, key=lambda each: -len(each.manifest.data)):
        if entry_ids.isdisjoint(added_ids := each.manifest.list_author_ids()):
            selected.append(each)
            entry_ids.update(added_ids)
    return selected, entry_ids


def build_window(sums: Sequence[MetricSum], min_contributor_count: int) -> MetricsWindow:
    """Return the result of the disjoint `sums`. The first, which should be the largest, gives the rounds."""
    census = Census(*map(sum, zip(*(astuple(each.census) for each in sums), strict=True)))
    totals: dict[str, MetricTotal] = {}
    for each in sums:
        totals = add_totals(totals, each.totals)
    names = select_names(
        name
        for name, total in totals.items()
        if total.example_units and len(total.contributor_ids) >= min_contributor_count
    )
    divisor = max(1, census.peer_count)
    return MetricsWindow(
        sums[0].end_round_index,
        sums[0].round_count,
        census.peer_count,
        census.current_count / divisor,
        census.bytes_sent_per_round / divisor,
        {name: convert_to_value(totals[name]) for name in sorted(names)},
        0.0,
        len(names) < len(totals) or any(each.has_omitted_names for each in sums),
        census.split_count / divisor,
        census.published_step_count,
        census.publish_latency_ms / 1000 / census.published_step_count if census.published_step_count else None,
        census.refused_step_count,
        census.exposed_step_count,
    )


def may_include_sum(window: MetricsWindow, content: MetricSum) -> bool:
    """Return whether `window` may report the sum `content` of a stopped peer, which another holder has moved there."""
    if content.last_round_index is None or content.last_round_index >= window.end_round_index:
        return False
    counts = {name: each.example_units / _EXAMPLE_SCALE for name, each in content.totals.items()}
    reported = ((value.example_count, counts[name]) for name, value in window.metrics.items() if name in counts)
    return not counts or any(reported_count >= count for reported_count, count in reported)


def convert_to_value(total: MetricTotal) -> MetricValue:
    mean = total.weighted_units * _EXAMPLE_SCALE / (total.example_units * _WEIGHTED_SCALE)
    return MetricValue(mean, total.example_units / _EXAMPLE_SCALE)


def _split_digits(number: int, count: int) -> list[int]:
    """Return `count` digits, the least significant first. Each has the sign of `number`."""
    assert abs(number).bit_length() <= _DIGIT_BITS * count, "the limits of record_metric must bound every total"
    sign = -1 if number < 0 else 1
    return [sign * (abs(number) >> _DIGIT_BITS * index & MAX_DIGIT) for index in range(count)]


def _join_digits(digits: Iterable[int]) -> int:
    return sum(digit << _DIGIT_BITS * index for index, digit in enumerate(digits))
