"""Shares that were open when a disk of format 1 was migrated. Only the migration creates these values.

In format 1 a receiver saved, or staged, a share's mass first. The sender then either aborted the share, or committed
it and dropped the mass. So one disk has the mass and the other has the decision, and no migration of one disk can
settle the share: crediting it creates mass if it was aborted, and dropping it loses mass if it was committed. The
decision therefore travels as a `StagedShare` once both ends have upgraded, and the receiver keeps a `StagedMass` until
then. Disks of format 2 have both types in their snapshots and logs.

A `StagedMass` belongs to the inbox of its receiver, and moves to a successor with that inbox.
"""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass

from pushsum.base.arrays import Array
from pushsum.ledger.channels import Channel
from pushsum.ledger.local_mass import LocalMass
from pushsum.ledger.weights import PeerUnits, to_float
from pushsum.tensors.stripes import Stripe


@dataclass(frozen=True, slots=True)
class StagedShare:
    """Tells the receiver to credit the mass that it has staged as the sender's share `number` of format 1."""

    number: int
    weight: PeerUnits


@dataclass(frozen=True, slots=True)
class StagedMass:
    # The archive blob with the mass as blocks.
    blob_name: str
    weight: int
    receiver_incarnation: int


# (sender incarnation, `StagedShare.number`)
StagedId = tuple[int, int]
StagedMasses = dict[StagedId, StagedMass]


def get_staged_id(channel: Channel, share: object) -> StagedId | None:
    """Return the id of the mass that `share` commits on `channel`, or None if it is any other kind of share.

    Such a share is due exactly while its receiver has that mass, whatever the channel's cursor says: two copies of a
    disk migrate separately, and may give different shares the same number on a channel.
    """
    return (channel.sender, share.number) if isinstance(share, StagedShare) else None


def add_staged_mass(
    holding: LocalMass, stripes: Sequence[Stripe], staged: StagedMass, blocks: Iterable[tuple[Stripe, Array, float]]
) -> None:
    """Add the decoded `blocks` of `staged` to `holding`, less the mass that the caller's credit of its weight adds."""
    for block in blocks:
        holding.add_pending(*block)
    for stripe in stripes:
        holding.add_pending(stripe, stripe.select(holding.estimate), -to_float(staged.weight))
