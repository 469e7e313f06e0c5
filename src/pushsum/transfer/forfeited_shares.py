"""The shares that the loser of a fork credited for an incarnation before the fork, and now writes off.

They are due to the winner. Their senders keep them for only a day after the loser's acknowledgment, so the loser
delivers them too, under the same numbers. An empty one goes too, since a gap would block its channel.
"""

from collections.abc import Iterable, Iterator

from pushsum.codec.vectors import encode_exact
from pushsum.ledger.channels import Channel
from pushsum.ledger.handover_records import HandoverRecords
from pushsum.ledger.ledger import ResumedMass
from pushsum.ledger.local_mass import compute_digest
from pushsum.ledger.shares import (
    EMPTY_SHARE,
    Contact,
    MassShare,
    Outbox,
    Share,
    ShareKind,
    WeightShare,
    read_block,
)
from pushsum.overlay.writer import StateWriter
from pushsum.transfer.handover_batches import split_outbox


def list_forfeited_outboxes(
    writer: StateWriter, debts: Iterable[ResumedMass], winner: Contact, age_s: float
) -> Iterator[HandoverRecords]:
    """Yield outboxes for `winner` with the shares among `debts`, which count as committed `age_s` ago."""
    channels: dict[Channel, dict[int, ResumedMass]] = {}
    for mass in debts:
        if mass.share_id is not None and mass.sign > 0 and (mass.blob_name or not mass.weight):
            channels.setdefault(mass.share_id[0], {})[mass.share_id[1]] = mass
    for channel, masses in channels.items():
        # Only the sender's own outbox may be reversed.
        outbox = Outbox(winner, 0.0, min(masses), waiting_since=-age_s, reversible_count=0)
        while outbox.last_number + 1 in masses:
            outbox.shares.append(_rebuild_share(writer, masses[outbox.last_number + 1]))
        if channel not in writer.state.outboxes:
            yield from split_outbox(writer.state, channel, outbox)


def _rebuild_share(writer: StateWriter, mass: ResumedMass) -> Share:
    """Return a share with exactly the weight and the blocks of `mass`."""
    if mass.blob_name is None:
        return EMPTY_SHARE
    blocks = writer.load_blocks(mass.blob_name, mass.weight)
    if not mass.weight:
        return MassShare(ShareKind.RETURN, blocks[0])
    digests, copies = [], {}
    for block in blocks:
        stripe, values, _ = read_block(block, writer.state.stripes)
        digests.append(compute_digest(writer.state.holding.cast_values(values)))
        copies[stripe.index] = encode_exact(values, stripe.bounds)
    return WeightShare(mass.weight, tuple(digests), dict(copies))
