"""The identity of a channel: the numbered shares from one incarnation to another.

Two incarnations have one ordinary channel in each direction. A member also has an upload channel to the owner of each
stripe, for its masked uploads. Each upload channel has a refund channel back to the member, which carries no shares:
its cursor is the last upload that was refunded.
"""

from typing import NamedTuple

# Incarnations are below 2^64, so the bits above are free for the stripe. This encoding is part of disk format 2, and of
# the derivation of sealing keys.
_STRIPE_OFFSET = 1 << 64
# Above every stripe index.
_COMPENSATION_INDEX = 254


class Channel(NamedTuple):
    """`Channel(sender, receiver)` is the ordinary channel between two incarnations."""

    # Identifies the channel in the `Inbox` of `receiver`. Only this class knows its encoding.
    cursor_key: int
    receiver: int

    @classmethod
    def for_upload(cls, member: int, owner: int, stripe_index: int) -> "Channel":
        """Return the upload channel of `stripe_index` from the incarnation `member` to the incarnation `owner`."""
        return cls(member + (stripe_index + 1) * _STRIPE_OFFSET, owner)

    @classmethod
    def for_compensation(cls, member: int, owner: int) -> "Channel":
        """Return the upload channel on which `member` commits the negatives of its flows with a lost `owner`."""
        return cls.for_upload(member, owner, _COMPENSATION_INDEX)

    @classmethod
    def from_commit_key(cls, sender: int, commit_key: int) -> "Channel":
        """Return the channel from the incarnation `sender` that has `commit_key`."""
        receiver = commit_key % _STRIPE_OFFSET
        return cls(sender + commit_key - receiver, receiver)

    @property
    def sender(self) -> int:
        return self.cursor_key % _STRIPE_OFFSET

    @property
    def commit_key(self) -> int:
        """Identifies the channel in the `Ledger.committed_counts` of `sender`."""
        return self.receiver + self.cursor_key - self.sender

    @property
    def is_upload(self) -> bool:
        return self.cursor_key >= _STRIPE_OFFSET

    @property
    def is_compensation(self) -> bool:
        return self == Channel.for_compensation(self.sender, self.receiver)

    @property
    def refund_channel(self) -> "Channel":
        """The refund channel of this upload channel."""
        return Channel(self.receiver - (self.cursor_key - self.sender), self.sender)
