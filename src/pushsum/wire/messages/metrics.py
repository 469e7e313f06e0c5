"""The messages of fleet metrics, and their parts in offers and collections. A window's id is its `end_round_index`."""

from dataclasses import dataclass, field
from typing import Annotated

from pushsum.accounts.manifest import Manifest
from pushsum.accounts.sums import Identifier
from pushsum.base.arrays import Buffer
from pushsum.base.constraints import MaxLength, Range
from pushsum.errors import ProtocolError

MAX_NAME_COUNT = 16
MAX_NAME_LENGTH = 64
# Of two contributors, each could subtract its own value from the result and get the other's.
MIN_CONTRIBUTOR_COUNT = 3
MAX_ACTIVE_WINDOW_COUNT = 8
MAX_SUMS_PER_REQUEST = 64
# The elements of an uploaded vector: those of the `Census`, and then the two sums of each name.
CENSUS_DIGIT_COUNT = 8
WEIGHTED_DIGIT_COUNT = 10
EXAMPLE_DIGIT_COUNT = 4
RoundIndex = Annotated[int, Range(0, 2**62)]
_CensusTotal = Annotated[int, Range(0, 2**64)]


def is_valid_name(name: object) -> bool:
    return isinstance(name, str) and 0 < len(name) <= MAX_NAME_LENGTH and name.isprintable()


def _check_names(names: list[str]) -> None:
    if len(names) > MAX_NAME_COUNT or not all(map(is_valid_name, names)):
        raise ProtocolError(
            f"expected at most {MAX_NAME_COUNT} metric names of 1 to {MAX_NAME_LENGTH} printable characters"
        )


@dataclass(frozen=True, slots=True)
class OfferedWindow:
    """What an offer of the lane METRIC has."""

    end_round_index: RoundIndex
    round_count: RoundIndex
    # UTF-8, separated by line feeds. As text, the names of a full `OfferList` could exceed the limit of a header.
    encoded_names: bytes

    def decode_names(self) -> list[str]:
        return str(self.encoded_names, "utf-8", "surrogateescape").split("\n") if self.encoded_names else []

    def check_invariants(self) -> None:
        _check_names(self.decode_names())


@dataclass(frozen=True, slots=True)
class MetricLayout:
    """Fixes the vector that each member of a collection uploads."""

    end_round_index: RoundIndex
    name_hashes: Annotated[tuple[Identifier, ...], MaxLength(MAX_NAME_COUNT)]
    # The aggregator is stopping, and the other members hide its values with a fraction of theirs.
    is_cover: bool = False

    @property
    def digit_count(self) -> int:
        return CENSUS_DIGIT_COUNT + len(self.name_hashes) * (WEIGHTED_DIGIT_COUNT + EXAMPLE_DIGIT_COUNT)


@dataclass(frozen=True, slots=True)
class Census:
    """Sums over the peers that ran at the end of a window. Steps also count if their peer has stopped cleanly."""

    peer_count: _CensusTotal = 0
    current_count: _CensusTotal = 0
    split_count: _CensusTotal = 0
    bytes_sent_per_round: _CensusTotal = 0
    published_step_count: _CensusTotal = 0
    publish_latency_ms: _CensusTotal = 0
    refused_step_count: _CensusTotal = 0
    exposed_step_count: _CensusTotal = 0


@dataclass(frozen=True, slots=True)
class MetricTotal:
    """The sums of value times example count, and of example counts, in the units of `metrics/totals.py`."""

    weighted_units: Annotated[int, Range(-(2**352), 2**352)] = 0
    example_units: Annotated[int, Range(0, 2**160)] = 0
    # The lowest ids of the peers that are known to have contributed.
    contributor_ids: Annotated[tuple[Identifier, ...], MaxLength(MIN_CONTRIBUTOR_COUNT)] = ()


@dataclass(frozen=True, slots=True)
class MetricSum:
    """A labelled sum of one window. Each entry in `manifest` has a random author id of its own."""

    end_round_index: RoundIndex
    round_count: RoundIndex
    manifest: Manifest
    census: Census = Census()
    totals: dict[str, MetricTotal] = field(default_factory=dict)
    has_omitted_names: bool = False
    # For a sum without a `peer_count`, the last round of its values. New settings can change only the other two rounds.
    last_round_index: RoundIndex | None = None

    def check_invariants(self) -> None:
        _check_names(list(self.totals))


@dataclass(frozen=True, slots=True)
class MetricSumsRequest:
    """Asks the receiver to keep `sums` and to forward them to the owner. The reply is a `Confirmation`."""

    sums: Annotated[tuple[MetricSum, ...], MaxLength(MAX_SUMS_PER_REQUEST)]


@dataclass(frozen=True, slots=True)
class MetricFlushRequest:
    """A stopping member asks its aggregator to end the attempt `batch_id` now, unless that has succeeded.

    A `Confirmation` states that the attempt has failed. A refusal states that it has succeeded, or is unknown.
    """

    batch_id: Identifier


@dataclass(frozen=True, slots=True)
class UnusedCover:
    """A stopping peer's sums have nothing that the callee has uploaded to `collection_ids`."""

    collection_ids: Annotated[tuple[Identifier, ...], MaxLength(MAX_NAME_COUNT)]


@dataclass(frozen=True, slots=True)
class MetricsNotice:
    """The windows that every peer should offer, and the last that the sender has finished."""

    active_end_rounds: Annotated[tuple[RoundIndex, ...], MaxLength(MAX_ACTIVE_WINDOW_COUNT)]
    latest_end_round: RoundIndex
    latest_peer_count: _CensusTotal


@dataclass(frozen=True, slots=True)
class MetricsRequest:
    window_count: int
    # By `end_round_index`, the `peer_count` of each result that the sender has. The reply has only better ones.
    known_peer_counts: dict[RoundIndex, _CensusTotal] = field(default_factory=dict)


@dataclass(frozen=True, slots=True)
class MetricsReply:
    """A serialized FleetMetrics, or nothing while the sender is catching up for a client, which then asks again."""

    report: Buffer


MetricsMessage = MetricsNotice | MetricsRequest | MetricsReply
