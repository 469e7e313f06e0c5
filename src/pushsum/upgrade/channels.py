"""The identity of a channel of disk format 2: the numbered shares from one incarnation to another.

A sender debited a share, and kept it in the channel's outbox, before it sent it. The receiver kept one cursor for the
channel: the number of the last share that it had credited. A masked upload had a channel for each stripe, and a refund
channel back to its sender, whose cursor was the last upload that the sender had taken back.
"""

from typing import NamedTuple

# Incarnations are below 2^64, so the bits above are free for the stripe. Sealing keys are derived from this encoding.
_STRIPE_OFFSET = 1 << 64
# Above every stripe index.
_COMPENSATION_INDEX = 254


class Channel(NamedTuple):
    """`Channel(sender, receiver)` is the ordinary channel between two incarnations."""

    # Identifies the channel in the inbox of `receiver`.
    cursor_key: int
    receiver: int

    @classmethod
    def for_upload(cls, member: int, owner: int, stripe_index: int) -> "Channel":
        return cls(member + (stripe_index + 1) * _STRIPE_OFFSET, owner)

    @classmethod
    def for_compensation(cls, member: int, owner: int) -> "Channel":
        return cls.for_upload(member, owner, _COMPENSATION_INDEX)

    @classmethod
    def for_staged_share(cls, sender: int, number: int) -> "Channel":
        """Return a channel for one share of disk format 1, whose receiver has the mass and whose sender decides.

        It has no inbox, since 0 is no incarnation. Its cursor is 0 if the sender has committed, and otherwise unknown.
        """
        return cls(sender + number * _STRIPE_OFFSET, 0)

    @property
    def sender(self) -> int:
        return self.cursor_key % _STRIPE_OFFSET

    @property
    def commit_key(self) -> int:
        """Identifies the channel on the disk of `sender`."""
        return self.receiver + self.cursor_key - self.sender

    @property
    def is_upload(self) -> bool:
        return self.cursor_key >= _STRIPE_OFFSET

    @property
    def is_compensation(self) -> bool:
        """Whether it has the negatives of mass that its sender has recovered from an absent receiver."""
        return self == Channel.for_compensation(self.sender, self.receiver)

    @property
    def refund_channel(self) -> "Channel":
        return Channel(self.receiver - (self.cursor_key - self.sender), self.sender)
