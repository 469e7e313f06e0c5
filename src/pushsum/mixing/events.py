"""What the mixing components return to the mixer, which routes each event to the components that it concerns."""

from dataclasses import dataclass

from pushsum.ledger.shares import ShareKind
from pushsum.ledger.state import SumForward
from pushsum.wire.messages import UploadInvitation, UploadOffer


@dataclass(frozen=True, slots=True)
class Rebased:
    """The stripe's estimate was replaced by its owner's, and the difference has become pending mass."""

    stripe_index: int
    # Whether the replaced estimate was older than the staleness limit.
    was_stale: bool


@dataclass(frozen=True, slots=True)
class Reported:
    """The stripe's owner, which may be this peer, has confirmed its estimate."""

    stripe_index: int
    swarm_size: float
    # The number of this peer's last share in the owner's sum. None if the report answers a `SyncRequest`.
    included_number: float | None
    # False if the owner has withheld the publish.
    is_published: bool
    # `StripeStatus.is_complete`.
    is_complete: bool = False


@dataclass(frozen=True, slots=True)
class Released:
    """A former owner has passed on its sum of the stripe."""

    stripe_index: int
    former_owner_id: int
    # The lowest `Doubt.start` that this concerns.
    min_start: int = 0


@dataclass(frozen=True, slots=True)
class Recovered:
    """The compensation of a flow with a lost owner, or its refund, has changed the stripe's pending mass."""

    stripe_index: int
    # The updates after this index may be pending again. None if the flow had no update.
    published_count: int | None


@dataclass(frozen=True, slots=True)
class SumForwarded:
    """This peer has committed its sum of the stripe to the next owner."""

    stripe_index: int
    forward: SumForward


@dataclass(frozen=True, slots=True)
class UploadedToSelf:
    """Pending mass has entered a sum that this peer owns."""

    kind: ShareKind


# An offer or an invitation is an event if this peer is its own receiver.
MixingEvent = Rebased | Reported | Released | Recovered | SumForwarded | UploadedToSelf | UploadOffer | UploadInvitation
