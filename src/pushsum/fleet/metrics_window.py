"""One peer's push-sum mass for one window of fleet metrics, and its encoding.

Each peer adds its means with their weights, and one unit of a marker with a random id. Only the lowest ids are kept, so
they are a uniform sample of the peers, and a marker's mass is the coefficient of that peer's contribution. Once mixed,
all coefficients are equal: dividing a weight by them gives the fleet's total, and their spread measures the error.

With each name, a peer sets the one bit that its id selects in a bitmap of contributors. Bitmaps merge by OR, so neither
lost mass nor a restart can make the count of bits exceed that of the contributors. See journal/metric-privacy.md.
"""

import math
import statistics
import struct
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from typing import Self

import xxhash

from pushsum.errors import ProtocolError
from pushsum.fleet.metrics_recorder import MAX_NAME_COUNT, MIN_CONTRIBUTOR_COUNT, ZERO_VALUE, combine_values
from pushsum.fleet.metrics_results import MetricsWindow, MetricValue
from pushsum.wire.messages.metrics import MetricShare

MARKER_COUNT = 8
# A swarm with fewer peers is a trial, and reports a name whatever its count of contributors.
MIN_LARGE_FLEET_PEER_COUNT = 8
CONTRIBUTOR_BIT_COUNT = 16
# A window that is less mixed is not reported. The first limit bounds the error of totals, the second of means.
_MAX_COEFFICIENT_SPREAD = 0.1
_MAX_MIXING_ERROR = 0.03
# Mass that returns late, from a pause or a partition, may have no marker. It shows as a change of the peer count.
_MAX_SETTLED_CHANGE = 0.02
_MAX_PEER_COUNT = 1e9
# Each peer adds a weight of 1. With far less, it has received only its own mass for many shares, and stopped mixing.
_MIN_HELD_WEIGHT = 1e-3
# Below the limit of float32.
_MAX_FLOAT = 1e38
# end_round_index, round_count, peer weight, current fraction, bytes a round, split fraction, marker count,
# has_omitted_names, is_large_fleet
_HEADER = struct.Struct("<QIffffB??")
# An id and its mass.
_MARKER = struct.Struct("<If")
_NAME_HASH = struct.Struct("<I")
# For each name hash of the share: the mean, the weight and the bitmap of contributors, or zeros.
_VALUE = struct.Struct("<ffH")


def hash_name(name: str) -> int:
    return xxhash.xxh32_intdigest(name.encode())


@dataclass(slots=True)
class WindowMass:
    end_round_index: int
    round_count: int
    # Each peer adds a weight of 1 to these three.
    is_current: MetricValue = ZERO_VALUE
    bytes_sent_per_round: MetricValue = ZERO_VALUE
    is_split: MetricValue = ZERO_VALUE
    markers: dict[int, float] = field(default_factory=dict)
    # By the hash of the name.
    values: dict[int, MetricValue] = field(default_factory=dict)
    contributor_bitmaps: dict[int, int] = field(default_factory=dict)
    has_omitted_names: bool = False
    # True if any peer that added mass knew the fleet to be large. This window may cover only one side of a partition.
    is_large_fleet: bool = False
    # The swarm rounds of the last sent share, the last received one, and the last that moved the estimate. Not encoded.
    sent_round: float = -math.inf
    received_round: float = -math.inf
    moved_round: float = -math.inf

    @classmethod
    def decode(cls, data: bytes, name_hashes: Sequence[int]) -> Self:
        """Return the mass that `encode(name_hashes)` turned into `data`, or raise ProtocolError."""
        try:
            end_round_index, round_count, weight, *means, marker_count, has_omitted, is_large = _HEADER.unpack_from(
                data
            )
            offset = _HEADER.size + marker_count * _MARKER.size
            markers = dict(_MARKER.iter_unpack(data[_HEADER.size : offset]))
            entries = dict(zip(name_hashes, _VALUE.iter_unpack(data[offset:]), strict=True))
        except (struct.error, ValueError) as error:
            raise ProtocolError(f"malformed metric share of {len(data)} bytes: {error}") from error
        values = {key: MetricValue(mean, count) for key, (mean, count, bitmap) in entries.items() if bitmap}
        bitmaps = {key: bitmap for key, (_, _, bitmap) in entries.items() if bitmap}
        current_fraction, _, split_fraction = means
        magnitudes = [weight, *means, 1 - current_fraction, 1 - split_fraction, *markers.values()]
        magnitudes += [number for each in values.values() for number in (abs(each.mean), each.example_count)]
        if not all(0 <= each <= _MAX_FLOAT for each in magnitudes):
            raise ProtocolError("a metric share has a value that is negative or not finite")
        is_current, bytes_sent, is_split = (MetricValue(mean, weight) for mean in means)
        return cls(
            end_round_index,
            round_count,
            is_current,
            bytes_sent,
            is_split,
            markers,
            values,
            bitmaps,
            has_omitted,
            is_large,
        )

    def encode(self, name_hashes: Sequence[int]) -> bytes:
        """Return this mass with its values in the order of `name_hashes`, which must include all of its own."""
        header = _HEADER.pack(
            self.end_round_index,
            self.round_count,
            min(self.is_current.example_count, _MAX_FLOAT),
            self.is_current.mean,
            self.bytes_sent_per_round.mean,
            self.is_split.mean,
            len(self.markers),
            self.has_omitted_names,
            self.is_large_fleet,
        )
        markers = (_MARKER.pack(key, min(mass, _MAX_FLOAT)) for key, mass in self.markers.items())
        return b"".join((header, *markers, *map(self._encode_value, name_hashes)))

    def add_mass(self, other: "WindowMass") -> None:
        """Every peer keeps the lowest ids and hashes, so those lose no mass anywhere."""
        self.is_current = combine_values(self.is_current, other.is_current)
        self.bytes_sent_per_round = combine_values(self.bytes_sent_per_round, other.bytes_sent_per_round)
        self.is_split = combine_values(self.is_split, other.is_split)
        for key, mass in other.markers.items():
            self.markers[key] = self.markers.get(key, 0.0) + mass
        for key, value in other.values.items():
            self.values[key] = combine_values(self.values.get(key, ZERO_VALUE), value)
            self.contributor_bitmaps[key] = self.contributor_bitmaps.get(key, 0) | other.contributor_bitmaps[key]
        self.is_large_fleet |= other.is_large_fleet
        self.has_omitted_names |= other.has_omitted_names or len(self.values) > MAX_NAME_COUNT
        self.markers = {key: self.markers[key] for key in sorted(self.markers)[:MARKER_COUNT]}
        self.values = {key: self.values[key] for key in sorted(self.values)[:MAX_NAME_COUNT]}
        self.contributor_bitmaps = {key: self.contributor_bitmaps[key] for key in self.values}

    def is_stale(self, swarm_round: int, window_rounds: int) -> bool:
        """Return whether no share was sent in the `window_rounds` before `swarm_round`, which is too late to mix."""
        return swarm_round - max(self.sent_round, self.end_round_index) > window_rounds

    def add_share(self, share: "WindowMass", swarm_round: int) -> None:
        previous_count = self._estimate_peer_count()
        self.add_mass(share)
        self.received_round = swarm_round
        if not math.isclose(previous_count, self._estimate_peer_count(), rel_tol=_MAX_SETTLED_CHANGE):
            self.moved_round = swarm_round

    def halve_mass(self) -> None:
        self.is_current, self.bytes_sent_per_round = map(_halve_weight, (self.is_current, self.bytes_sent_per_round))
        self.is_split = _halve_weight(self.is_split)
        self.markers = {key: mass / 2 for key, mass in self.markers.items()}
        self.values = {key: _halve_weight(value) for key, value in self.values.items()}

    def estimate_window(self, names: Mapping[int, str]) -> MetricsWindow | None:
        """Return the fleet's values, or None if the mass has not mixed well enough to give them.

        `names` has the names by hash. A large fleet omits those with fewer than `MIN_CONTRIBUTOR_COUNT` contributors.
        """
        if not 0.5 < (peer_count := self._estimate_peer_count()) < _MAX_PEER_COUNT:
            return None
        if self.is_current.example_count < _MIN_HELD_WEIGHT:
            return None
        coefficient = statistics.median(self.markers.values())
        deviations = [abs(mass / coefficient - 1) for mass in self.markers.values()]
        if statistics.median(deviations) > _MAX_COEFFICIENT_SPREAD:
            return None
        if (mixing_error := math.hypot(*deviations) / math.sqrt(len(deviations) * peer_count)) > _MAX_MIXING_ERROR:
            return None
        is_large_fleet = self.is_large_fleet or round(peer_count) >= MIN_LARGE_FLEET_PEER_COUNT
        min_bit_count = MIN_CONTRIBUTOR_COUNT if is_large_fleet else 1
        metrics = {
            names[key]: MetricValue(value.mean, value.example_count / coefficient)
            for key, value in self.values.items()
            if key in names and value.example_count and self.contributor_bitmaps[key].bit_count() >= min_bit_count
        }
        return MetricsWindow(
            self.end_round_index,
            self.round_count,
            round(peer_count),
            self.is_current.mean,
            self.bytes_sent_per_round.mean,
            {name: metrics[name] for name in sorted(metrics)},
            mixing_error,
            self.has_omitted_names or len(metrics) < len(self.values),
            self.is_split.mean,
        )

    def _encode_value(self, name_hash: int) -> bytes:
        value = self.values.get(name_hash, ZERO_VALUE)
        return _VALUE.pack(value.mean, min(value.example_count, _MAX_FLOAT), self.contributor_bitmaps.get(name_hash, 0))

    def _estimate_peer_count(self) -> float:
        coefficient = statistics.median(self.markers.values()) if self.markers else 0.0
        return self.is_current.example_count / coefficient if coefficient else 0.0


def encode_share(masses: Sequence[WindowMass]) -> MetricShare:
    """Return the share that carries `masses`. It lists each name's hash once, to stay under 2 kB a round."""
    name_hashes = sorted({key for mass in masses for key in mass.values})
    windows = tuple(mass.encode(name_hashes) for mass in masses)
    return MetricShare(windows, b"".join(map(_NAME_HASH.pack, name_hashes)))


def decode_share(share: MetricShare) -> list[WindowMass]:
    """Return the masses in `share`, or raise ProtocolError."""
    try:
        name_hashes = [key for (key,) in _NAME_HASH.iter_unpack(share.name_hashes)]
    except struct.error as error:
        raise ProtocolError(f"malformed name_hashes in a metric share: {error}") from error
    return [WindowMass.decode(window, name_hashes) for window in share.windows]


def _halve_weight(value: MetricValue) -> MetricValue:
    return MetricValue(value.mean, value.example_count / 2)
