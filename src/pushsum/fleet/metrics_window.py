"""One peer's push-sum mass for one window of fleet metrics, and its encoding.

Each peer adds its means with their weights, and one unit of a marker with a random id. Only the lowest ids are kept, so
they are a uniform sample of the peers, and a marker's mass is the coefficient of that peer's contribution. Once mixed,
all coefficients are equal: dividing a weight by them gives the fleet's total, and their spread measures the error.
"""

import math
import statistics
import struct
from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import Self

import xxhash

from pushsum.errors import ProtocolError
from pushsum.fleet.metrics_recorder import MAX_NAME_COUNT, ZERO_VALUE, combine_values
from pushsum.fleet.metrics_results import MetricsWindow, MetricValue

MARKER_COUNT = 8
# A window that is less mixed is not reported. The first limit bounds the error of totals, the second of means.
_MAX_COEFFICIENT_SPREAD = 0.1
_MAX_MIXING_ERROR = 0.03
# Mass that returns late, from a pause or a partition, may have no marker. It shows as a change of the peer count.
_MAX_SETTLED_CHANGE = 0.02
_MAX_PEER_COUNT = 1e9
# Below the limit of float32.
_MAX_FLOAT = 1e38
# end_round_index, round_count, peer weight, current fraction, bytes a round, split fraction, marker count,
# has_omitted_names
_HEADER = struct.Struct("<QIffffB?")
# An id and its mass.
_MARKER = struct.Struct("<If")
# A name's hash, its mean and its weight.
_VALUE = struct.Struct("<Iff")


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
    has_omitted_names: bool = False
    # The swarm rounds of the last received share, and of the last one that moved the estimate. They are not sent.
    received_round: float = -math.inf
    moved_round: float = -math.inf

    @classmethod
    def decode(cls, data: bytes) -> Self:
        try:
            end_round_index, round_count, weight, *means, marker_count, has_omitted = _HEADER.unpack_from(data)
            offset = _HEADER.size + marker_count * _MARKER.size
            markers = dict(_MARKER.iter_unpack(data[_HEADER.size : offset]))
            values = {key: MetricValue(mean, count) for key, mean, count in _VALUE.iter_unpack(data[offset:])}
        except struct.error as error:
            raise ProtocolError(f"malformed metric share of {len(data)} bytes: {error}") from error
        current_fraction, _, split_fraction = means
        magnitudes = [weight, *means, 1 - current_fraction, 1 - split_fraction, *markers.values()]
        magnitudes += [number for each in values.values() for number in (abs(each.mean), each.example_count)]
        if not all(0 <= each <= _MAX_FLOAT for each in magnitudes):
            raise ProtocolError("a metric share has a value that is negative or not finite")
        is_current, bytes_sent, is_split = (MetricValue(mean, weight) for mean in means)
        return cls(end_round_index, round_count, is_current, bytes_sent, is_split, markers, values, has_omitted)

    def encode(self) -> bytes:
        header = _HEADER.pack(
            self.end_round_index,
            self.round_count,
            min(self.is_current.example_count, _MAX_FLOAT),
            self.is_current.mean,
            self.bytes_sent_per_round.mean,
            self.is_split.mean,
            len(self.markers),
            self.has_omitted_names,
        )
        markers = (_MARKER.pack(key, min(mass, _MAX_FLOAT)) for key, mass in self.markers.items())
        values = (_VALUE.pack(key, each.mean, min(each.example_count, _MAX_FLOAT)) for key, each in self.values.items())
        return b"".join((header, *markers, *values))

    def add_mass(self, other: "WindowMass") -> None:
        """Every peer keeps the lowest ids and hashes, so those lose no mass anywhere."""
        self.is_current = combine_values(self.is_current, other.is_current)
        self.bytes_sent_per_round = combine_values(self.bytes_sent_per_round, other.bytes_sent_per_round)
        self.is_split = combine_values(self.is_split, other.is_split)
        for key, mass in other.markers.items():
            self.markers[key] = self.markers.get(key, 0.0) + mass
        for key, value in other.values.items():
            self.values[key] = combine_values(self.values.get(key, ZERO_VALUE), value)
        self.has_omitted_names |= other.has_omitted_names or len(self.values) > MAX_NAME_COUNT
        self.markers = {key: self.markers[key] for key in sorted(self.markers)[:MARKER_COUNT]}
        self.values = {key: self.values[key] for key in sorted(self.values)[:MAX_NAME_COUNT]}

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
        """Return the fleet's values, or None if the mass has not mixed well enough to give them."""
        if not 0.5 < (peer_count := self._estimate_peer_count()) < _MAX_PEER_COUNT:
            return None
        coefficient = statistics.median(self.markers.values())
        deviations = [abs(mass / coefficient - 1) for mass in self.markers.values()]
        if statistics.median(deviations) > _MAX_COEFFICIENT_SPREAD:
            return None
        if (mixing_error := math.hypot(*deviations) / math.sqrt(len(deviations) * peer_count)) > _MAX_MIXING_ERROR:
            return None
        metrics = {
            names[key]: MetricValue(value.mean, value.example_count / coefficient)
            for key, value in self.values.items()
            if key in names and value.example_count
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

    def _estimate_peer_count(self) -> float:
        coefficient = statistics.median(self.markers.values()) if self.markers else 0.0
        return self.is_current.example_count / coefficient if coefficient else 0.0


def _halve_weight(value: MetricValue) -> MetricValue:
    return MetricValue(value.mean, value.example_count / 2)
