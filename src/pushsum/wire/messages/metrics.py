"""The messages of fleet metrics."""

from dataclasses import dataclass

from pushsum.base.arrays import Buffer


@dataclass(frozen=True, slots=True)
class MetricShare:
    """A push-sum share of each window that is mixing, as encoded by `encode_share`. It is not acknowledged."""

    windows: tuple[bytes, ...]
    name_hashes: bytes


@dataclass(frozen=True, slots=True)
class MetricNames:
    """Asks for the names whose hashes were in a share, or lists them."""

    names: tuple[str, ...]
    is_reply: bool


@dataclass(frozen=True, slots=True)
class MetricsRequest:
    window_count: int


@dataclass(frozen=True, slots=True)
class MetricsReply:
    """A serialized FleetMetrics, or nothing while the sender is catching up for a client, which then asks again."""

    report: Buffer


@dataclass(frozen=True, slots=True)
class MetricHandover:
    """All the metrics of a peer that is stopping."""

    share: MetricShare
    names: tuple[str, ...]


@dataclass(frozen=True, slots=True)
class MetricHandoverReply:
    # False if the receiver is stopping too, and has added nothing.
    is_accepted: bool


MetricsMessage = MetricShare | MetricNames | MetricsRequest | MetricsReply
# Separate from `MetricsMessage`, whose members have consecutive tags.
MetricHandoverMessage = MetricHandover | MetricHandoverReply
