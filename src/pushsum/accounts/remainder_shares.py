"""What both ends save, so that a share of a leaver's rounding remainder counts once. It has no label in any sum."""

from dataclasses import dataclass

from pushsum.accounts.sums import Identifier
from pushsum.base.contacts import Contact

# A receiver remembers this many share ids. A leaver repeats its share as soon as it runs again.
MAX_RECEIVED_SHARE_COUNT = 256


@dataclass(frozen=True, slots=True)
class ShareDoubt:
    """The peer `receiver_id` may have saved the share `share_id` before it became unreachable."""

    share_id: Identifier
    receiver_id: Identifier


@dataclass(frozen=True, slots=True)
class OpenShare:
    """A share that `receiver` may have saved. It is still a part of this peer's remainder."""

    share_id: Identifier
    receiver: Contact
    # False if the sender has only rounded a joined model.
    has_update: bool
    # The encoded mass of each stripe.
    payloads: tuple[bytes, ...]
    # `RemainderShare.doubt`.
    doubt: ShareDoubt | None = None
    # Whether this is a leaver's doubt, which came with a share that this peer has saved.
    is_inherited: bool = False
