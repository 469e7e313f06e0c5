"""The calls that pass accounts or entries to another peer."""

from dataclasses import dataclass

from pushsum.accounts.author_log import Entry
from pushsum.accounts.forks import ForkPoint
from pushsum.accounts.remainder_shares import ShareDoubt
from pushsum.accounts.sums import Identifier
from pushsum.base.constraints import StripeIndex
from pushsum.wire.messages.reports import Duration


@dataclass(frozen=True, slots=True)
class OwnershipRequest:
    """Asks whether the receiver will take the sender's accounts."""

    stripe_index: StripeIndex
    # The time since the sender has last collected late steps, if it has. The receiver keeps their interval.
    late_age_s: Duration | None = None


@dataclass(frozen=True, slots=True)
class SuccessorRequest:
    """A leaver's entries by stripe index, whose `data` are the payloads, its departure and any further joins."""

    entries: tuple[tuple[StripeIndex, Entry], ...]
    joins: bytes
    # By stripe index. The two masses of each point are further payloads.
    fork_points: tuple[tuple[StripeIndex, ForkPoint], ...] = ()


@dataclass(frozen=True, slots=True)
class RemainderCopy:
    """Asks the receiver to save the payload, which is what rounding has left of the sender's block."""

    stripe_index: StripeIndex
    block_id: Identifier


@dataclass(frozen=True, slots=True)
class RemainderShare:
    """Asks the receiver to add the payloads, one for each stripe, to its rounding remainders.

    Without payloads it only asks whether the receiver has saved the share, and is refused if not.
    """

    # False if the sender has only rounded a joined model.
    has_update: bool
    # A receiver that has saved this share only confirms it again.
    share_id: Identifier
    # An earlier attempt with the same payloads, whose outcome the sender has not learned.
    doubt: ShareDoubt | None = None


@dataclass(frozen=True, slots=True)
class Confirmation:
    """A reply that has only its payloads, if any."""
