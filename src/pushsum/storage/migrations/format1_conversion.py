"""Converts a replayed state of disk format 1 to one of format 2, in memory."""

from collections.abc import Callable
from functools import partial

import numpy as np

from pushsum.base.arrays import Buffer
from pushsum.base.contacts import SavedContacts
from pushsum.base.saved_clock import SavedClock
from pushsum.base.tuning import VIEW_SIZE
from pushsum.base.weights import to_float
from pushsum.storage.migrations import format1_state as format1
from pushsum.storage.migrations.format2.holding import Holding
from pushsum.storage.migrations.format2.shares import Incarnation, Outbox, StagedMass, StagedShare
from pushsum.storage.migrations.format2.state import ADOPTED_BLOB_NAME, Ledger, State
from pushsum.storage.state_format import BlobEncoders
from pushsum.tensors.arithmetic import compute_max_magnitude
from pushsum.upgrade.blocks import BLOCKS_SERIALIZER, RawBlock
from pushsum.upgrade.channels import Channel


def convert_state(old: format1.State, load_blob: Callable[[str], Buffer]) -> tuple[State, BlobEncoders]:
    """Return the state, which has one stripe, and the blobs that it names. Both share objects with `old`."""
    chain = [Incarnation(entry.incarnation, entry.started_at) for entry in old.ledger.chain]
    ledger = Ledger(old.ledger.joined_weight, chain, observations=old.ledger.observations)
    ledger.rollback_count, ledger.former_peer_id = old.ledger.rollback_count, old.ledger.former_peer_id
    holding = Holding(np.zeros(old.schema.size, old.schema.estimate_dtype), 0)
    state = State(old.swarm_id, old.schema, 1, old.joined_weight, holding, ledger, bool(old.is_joining))
    state.has_adopted, state.has_left = old.has_adopted, old.has_left
    state.receipts, state.checkpoint = old.receipts, old.checkpoint
    state.clock, state.contacts = _convert_clock(old), _convert_contacts(old)
    _convert_holding(old, state)
    blobs = _convert_shares(old, state)
    if old.has_adopted:
        blobs[ADOPTED_BLOB_NAME] = lambda: [
            np.frombuffer(load_blob("adopted"), np.float32).astype(old.schema.estimate_dtype).tobytes()
        ]
    return state, blobs


def _convert_holding(old: format1.State, state: State) -> None:
    holding, (stripe,), estimate = state.holding, state.stripes, old.holding.estimate
    holding.weight = old.holding.weight + sum(held.weight for held in old.held)
    weight = to_float(holding.weight)
    if old.held:
        mass = sum((held.values for held in old.held), to_float(old.holding.weight) * estimate)
        # A tiny weight can have a huge estimate, which pending mass could not cancel within the 1e-12 promised.
        if abs(weight) * compute_max_magnitude(estimate) > 1000 * compute_max_magnitude(mass):
            estimate = mass / weight
        holding.add_pending(stripe, mass - weight * estimate, 1.0)
    holding.rebase(stripe, estimate, estimate.copy())
    if old.holding.pending is not None:
        holding.add_pending(stripe, old.holding.pending, 1.0)


def _convert_clock(old: format1.State) -> SavedClock:
    """Move times to the local clock, whose zero is the peer's round 0."""
    profile, origin = old.profile, old.profile.origin or 0.0
    # The last start is the only saved wall time. It can overstate the downtime, but never makes an old estimate recent.
    wall_time = float(old.ledger.chain[-1].started_at) if old.ledger.chain else None
    mixed_at = None if profile.mixed_at is None else profile.mixed_at - origin
    return SavedClock(profile.swarm_time, profile.swarm_time - origin, wall_time, mixed_at)


def _convert_contacts(old: format1.State) -> SavedContacts:
    """An address with no known peer id is saved as lost, and so is retried."""
    addresses, own_ids = old.addresses, [each.incarnation for each in old.ledger.chain[:1]]
    observations = sorted(old.ledger.observations.values(), key=lambda each: each.seen_at)
    latest = {each.address: each for each in observations if each.lineage.peer_id not in own_ids}
    live = [each for address, each in latest.items() if address and address not in addresses.lost and not each.has_left]
    live.sort(key=lambda each: (each.address not in addresses.anchors, -each.seen_at))
    view = tuple(each.contact for each in live[:VIEW_SIZE])
    lost = {*addresses.anchors, *addresses.view, *addresses.lost}.difference(contact.address for contact in view)
    return SavedContacts(view, tuple(sorted(lost)))


def _convert_shares(old: format1.State, state: State) -> BlobEncoders:
    """Add the committed and the staged shares. An outgoing one that is not committed is still part of the holding."""
    for (sender, number), outgoing in old.outgoing.items():
        if outgoing.is_committed:
            outbox = state.outboxes.setdefault(Channel(sender, outgoing.receiver.incarnation), Outbox(None, None, 1))
            outbox.shares.append(StagedShare(number, outgoing.weight))
    blobs: BlobEncoders = {}
    for (sender, number), incoming in old.incoming.items():
        if incoming.mass is not None:
            blob_name = f"staged-{sender:016x}-{number}"
            state.staged[sender, number] = StagedMass(blob_name, incoming.weight, incoming.receiver_incarnation)
            blobs[blob_name] = partial(_encode_mass, incoming.mass, old.schema.size)
    return blobs


def _encode_mass(mass: format1.Mass, size: int) -> list[Buffer]:
    values = np.pad(mass.values, (mass.start, size - mass.start - len(mass.values)))
    return BLOCKS_SERIALIZER.encode((RawBlock(0, mass.scale, values),))
