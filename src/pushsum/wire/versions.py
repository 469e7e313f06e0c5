"""What the two ends of a connection agree on: the protocol version in the preamble, and the features in the Hello.

docs/wire-format.md#compatibility says which change needs a feature, and which a new version.
"""

import enum

from pushsum.errors import ProtocolError

PROTOCOL_VERSION = 3


class Feature(enum.IntFlag):
    """A part of the protocol that is used on a connection only if both ends have it. A bit is never reused."""

    # Shares of fleet metrics. A receiver that ignored them would lose their mass.
    FLEET_METRICS = 1
    # `MetricHandover`, for the same reason.
    METRIC_HANDOVER = 2
    # `NewerEstimateRequest` is answered, so a coordinator can make a join wait for the reply.
    NEWER_ESTIMATE = 4
    # 8 was the recovery of release 0.4, in which each neighbor reverted its own flows.
    # `DistanceReport`. The training of a peer without it counts in no distance.
    TRAINING_DISTANCE = 16
    # `MassShare.provisional_account`. A receiver that ignored it could divide the mass by too little weight.
    PROVISIONAL_HANDOVER = 32
    # Recovery of a lost owner's sums, which counts mass twice unless every neighbor takes part.
    SUM_RECOVERY = 64
    # `Liability.is_partial`. A receiver without it would take the later restarts of that peer for a fork.
    # It was added together with `PROVISIONAL_HANDOVER`, and shares its bit.
    PARTIAL_LIABILITY = PROVISIONAL_HANDOVER


SUPPORTED_FEATURES = Feature(sum(Feature))
# Add a feature here to delete the code for peers that lack it. Only those peers become incompatible.
REQUIRED_FEATURES = Feature(0)


class IncompatibleProtocolError(ProtocolError):
    """The remote peer, which uses `remote_version`, is a member of the swarm but has no protocol in common."""

    def __init__(self, remote_version: int, reason: str) -> None:
        super().__init__(reason)
        self.remote_version = remote_version


def check_version(remote_version: int) -> None:
    """Raise IncompatibleProtocolError unless `remote_version` is `PROTOCOL_VERSION`."""
    if remote_version != PROTOCOL_VERSION:
        reason = f"the remote peer uses protocol version {remote_version}, this peer uses {PROTOCOL_VERSION}"
        raise IncompatibleProtocolError(remote_version, reason)


def negotiate_features(remote_features: int, remote_required_features: int) -> Feature:
    """Return the features of both ends, or raise IncompatibleProtocolError if one lacks what the other requires."""
    common_features = remote_features & SUPPORTED_FEATURES.value
    for required_features, requirer, other in (
        (remote_required_features, "the remote peer", "this peer"),
        (REQUIRED_FEATURES.value, "this peer", "the remote peer"),
    ):
        if missing_features := required_features & ~common_features:
            reason = f"{requirer} requires the protocol features {missing_features:#x}, which {other} lacks"
            raise IncompatibleProtocolError(PROTOCOL_VERSION, reason)
    return Feature(common_features)
