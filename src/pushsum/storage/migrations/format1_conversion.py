"""Converts a replayed state of disk format 1 to the current format. See docs/disk-format.md.

The result depends only on the old files, and no new blob has the name of an old one. A migration that is interrupted
before it replaces the state file can therefore start over.
"""

from collections.abc import Callable, Mapping
from dataclasses import replace
from functools import partial

import numpy as np

from pushsum.base.arrays import Buffer
from pushsum.base.tuning import VIEW_SIZE
from pushsum.ledger.channels import Channel
from pushsum.ledger.ledger import Account, Incarnation, Ledger
from pushsum.ledger.local_mass import LocalMass
from pushsum.ledger.shares import BLOCKS_SERIALIZER, EMPTY_SHARE, Inbox, Outbox, RawBlock
from pushsum.ledger.staged_shares import StagedMass, StagedShare
from pushsum.ledger.state import ADOPTED_BLOB_NAME, HeaviestPeer, PeerState, SavedClock, SavedContacts
from pushsum.ledger.weights import to_float
from pushsum.storage.migrations import format1_state as format1
from pushsum.tensors.arithmetic import compute_max_magnitude
from pushsum.tensors.stripes import choose_stripe_count

# By blob name. Both are lazy, so that only one blob is in memory at a time.
BlobLoaders = Mapping[str, Callable[[], Buffer]]
BlobEncoders = dict[str, Callable[[], list[Buffer]]]


def convert_state(old: format1.State, old_blobs: BlobLoaders) -> tuple[PeerState, BlobEncoders]:
    """Return the state and the blobs that it names. It shares objects with `old`."""
    state = PeerState(
        old.swarm_id,
        old.schema,
        choose_stripe_count(old.schema.size),
        old.joined_weight,
        LocalMass(np.zeros(old.schema.size, old.schema.estimate_dtype), 0),
        _convert_ledger(old.ledger),
        bool(old.is_joining),
        old.has_adopted,
        old.has_left,
        receipts=old.receipts,
        checkpoint=old.checkpoint,
        has_late_mass=True,
    )
    _convert_holding(old, state)
    _convert_times(old, state)
    heaviest_weight = max((each.joined_weight for each in state.ledger.observations.values()), default=0)
    state.heaviest_peer = HeaviestPeer(to_float(heaviest_weight), state.clock.swarm_time)
    _convert_contacts(old.addresses, state)
    _convert_outgoing_shares(old, state)
    blobs = _convert_incoming_shares(old, state) | _convert_resumed_mass(old, state, old_blobs)
    if old.has_adopted and "adopted" in old_blobs:
        blobs[ADOPTED_BLOB_NAME] = lambda: [
            np.frombuffer(old_blobs["adopted"](), np.float32).astype(state.schema.estimate_dtype).view(np.uint8).data
        ]
    return state, blobs


def _convert_ledger(old: format1.Ledger) -> Ledger:
    return Ledger(
        old.joined_weight,
        [Incarnation(entry.incarnation, entry.started_at, entry.sequence) for entry in old.chain],
        {key: Account(account.debited, account.credited) for key, account in old.accounts.items()},
        old.retired_count,
        old.retired_outflow,
        inboxes={entry.incarnation: Inbox(entry.incarnation) for entry in old.chain[old.retired_count :]},
        joins=old.joins,
        join_holders=old.join_holders,
        rollback_count=old.rollback_count,
    )


def _convert_holding(old: format1.State, state: PeerState) -> None:
    holding = state.holding
    holding.weight = old.holding.weight + sum(held.weight for held in old.held)
    weight = to_float(holding.weight)
    for stripe in state.stripes:
        estimate = stripe.select(old.holding.estimate)
        if old.held:
            mass = sum((stripe.select(held.values) for held in old.held), to_float(old.holding.weight) * estimate)
            # A tiny weight can have a huge estimate, which pending mass could not cancel within the 1e-12 promised.
            if abs(weight) * compute_max_magnitude(estimate) > 1000 * compute_max_magnitude(mass):
                estimate = mass / weight
            holding.add_pending(stripe, mass - weight * estimate, 1.0)
        holding.rebase(stripe, estimate, estimate.copy())
        if old.holding.pending is not None:
            holding.add_pending(stripe, stripe.select(old.holding.pending), 1.0)


def _convert_times(old: format1.State, state: PeerState) -> None:
    """Move times to the local clock, whose zero is the peer's round 0."""
    profile, origin = old.profile, old.profile.origin or 0.0
    # The last start is the only saved wall time. It can overstate the downtime, but never makes an old estimate recent.
    wall_time = float(old.ledger.chain[-1].started_at) if old.ledger.chain else None
    mixed_at = None if profile.mixed_at is None else profile.mixed_at - origin
    state.clock = SavedClock(profile.swarm_time, profile.swarm_time - origin, wall_time, mixed_at)
    for observation in old.ledger.observations.values():
        state.ledger.add_observation(replace(observation, seen_at=observation.seen_at - origin))


def _convert_contacts(old: format1.Addresses, state: PeerState) -> None:
    """Set the contacts of `state` from `old`. An address with no known peer id is saved as lost, and so is retried."""
    observations = sorted(state.ledger.observations.values(), key=lambda each: each.seen_at)
    latest = {each.address: each for each in observations if each.lineage.peer_id != state.ledger.peer_id}
    live = [each for address, each in latest.items() if address and address not in old.lost and not each.has_left]
    live.sort(key=lambda each: (each.address not in old.anchors, -each.seen_at))
    view = state.recent_partners = tuple(each.contact for each in live[:VIEW_SIZE])
    lost = {*old.anchors, *old.view, *old.lost}.difference(contact.address for contact in view)
    state.contacts = SavedContacts(view, tuple(sorted(lost)))


def _convert_outgoing_shares(old: format1.State, state: PeerState) -> None:
    """Give `state` an outbox entry for each committed share of `old`. Any other is still part of the holding."""
    for (sender, number), share in old.outgoing.items():
        if share.is_committed:
            channel = Channel(sender, share.receiver.incarnation)
            outbox = state.outboxes.setdefault(channel, Outbox(share.receiver, state.clock.local_time, 1))
            outbox.shares.append(StagedShare(number, share.weight))
            if (account := state.ledger.accounts.get(channel)) is not None:
                account.unacknowledged += share.weight


def _convert_incoming_shares(old: format1.State, state: PeerState) -> BlobEncoders:
    ledger = state.ledger
    blobs: BlobEncoders = {}
    for (sender, number), share in old.incoming.items():
        receiver, blob_name = share.receiver_incarnation, f"staged-{sender:016x}-{number}"
        # The oldest incarnation that has accounts answers for a retired one.
        ledger.inboxes.setdefault(receiver, Inbox(ledger.chain[ledger.retired_count].incarnation))
        if share.mass is not None:
            state.staged[sender, number] = StagedMass(blob_name, share.weight, receiver)
            blobs[blob_name] = partial(_encode_blocks, state, share.mass)
            # The sender may be unable to dial this peer.
            outbox = Outbox(share.sender, state.clock.local_time, 1, [EMPTY_SHARE])
            state.outboxes.setdefault(Channel(receiver, sender), outbox)
    return blobs


def _convert_resumed_mass(old: format1.State, state: PeerState, old_blobs: BlobLoaders) -> BlobEncoders:
    def encode_blob(old_name: str | None) -> list[Buffer]:
        values = np.zeros(0) if old_name is None else np.frombuffer(old_blobs[old_name](), np.float64)
        return _encode_blocks(state, format1.Mass(values, 1.0))

    blobs: BlobEncoders = {}
    for depth, entry in enumerate(old.ledger.chain[1:], 1):
        # Format 1 neither read nor maintained the source depth of what a start resumed.
        resumed = [replace(entry.resumed, source_depth=depth - 1)] if entry.resumed else []
        for mass in resumed + entry.late_credits:
            # Zero mass needs an empty blob, since no blob now means that the mass is taken from the estimate.
            blob_name = None
            if mass.blob_name is None or mass.blob_name in old_blobs:
                blob_name = "mass-" + (mass.blob_name or "zero").removeprefix("inherited-")
                blobs[blob_name] = partial(encode_blob, mass.blob_name)
            state.ledger.chain[depth].resumed.append(replace(mass, blob_name=blob_name))
    return blobs


def _encode_blocks(state: PeerState, mass: format1.Mass) -> list[Buffer]:
    """Cut `mass` at the bounds of the stripes, and pad each part to its stripe."""
    blocks = []
    for stripe in state.stripes:
        start, stop = max(stripe.start, mass.start), min(stripe.stop, mass.start + len(mass.values))
        if start < stop:
            values = mass.values[start - mass.start : stop - mass.start]
            if len(values) < stripe.size:
                values = np.pad(values, (start - stripe.start, stripe.stop - stop))
            blocks.append(RawBlock(stripe.index, mass.scale, values))
    return BLOCKS_SERIALIZER.encode(tuple(blocks))
