"""Converts a replayed state of disk format 2 to the current one. See docs/disk-format.md.

The result depends only on the old files, and no new blob replaces one that the conversion reads. A migration that is
interrupted before it replaces the state file can therefore start over.
"""

from collections.abc import Callable, Sequence
from dataclasses import replace

import numpy as np

from pushsum.accounts.author_log import IndexRange
from pushsum.accounts.joins import Join, JoinId
from pushsum.accounts.state import ReplicaState
from pushsum.accounts.state import create_state as create_replica
from pushsum.accounts.sums import Lane
from pushsum.base.arrays import Array, Buffer
from pushsum.base.weights import MAX_JOINED_WEIGHT, to_float
from pushsum.codec.vectors import decode_vector
from pushsum.core.state import Download, PendingJoin, ShareState
from pushsum.storage.migrations.format2.holding import StripeMasses
from pushsum.storage.migrations.format2.state import State, StripePublication
from pushsum.storage.migrations.open_shares import ChannelConverter
from pushsum.storage.state_format import BlobEncoders
from pushsum.upgrade import state as upgrade_state
from pushsum.upgrade.blocks import BLOCKS_SERIALIZER, Block, RawBlock, sum_blocks
from pushsum.upgrade.state import OldDirectory, OpenShare, Training, WeightClaim, compute_id, create_entry_id

# Every release's `Trainer` starts its checkpoint with this.
_TRAINER_CHECKPOINT_PREFIX = b'{"format": "pushsum-trainer-1"'


def convert_state(old: State, load_blob: Callable[[str], Buffer]) -> tuple[ShareState, BlobEncoders]:
    """Return the state and the new blobs that it names. Both share objects with `old`."""
    state = ShareState(
        old.swarm_id,
        _create_replica(old, load_blob),
        None,
        has_adopted=old.has_adopted,
        has_left=old.has_left,
        receipts=old.receipts,
        checkpoint=old.checkpoint,
        contacts=old.contacts,
        clock=old.clock,
        rollback_count=old.ledger.rollback_count,
        generation=old.generation,
        download=Download(old.download.generation, old.download.piece_mask) if old.download else None,
    )
    blobs: BlobEncoders = {}
    if old.is_joining or not old.ledger.chain:
        # No other peer has any of its mass, or a record of it.
        mass = sum_blocks(_list_blocks(old, old.holding.weight, [old.holding.pending]), old.stripes)
        model = old.holding.estimate if old.is_joining else mass / to_float(old.holding.weight)
        state.pending_join = PendingJoin(model, old.is_joining)
    else:
        _convert_join(old, state)
        _convert_holding(old, state, blobs)
    ChannelConverter(
        old, load_blob, state.upgrade, blobs, _find_plain_updates(old), _is_trainer(old)
    ).convert_channels()
    return state, blobs


def _create_replica(old: State, load_blob: Callable[[str], Buffer]) -> ReplicaState:
    ledger = old.ledger
    replica = create_replica(
        old.schema, (ledger.former_peer_id or ledger.peer_id) if ledger.chain else 0, old.joined_weight
    )
    if (generation := old.generation) is not None:
        model = np.empty(old.schema.size, old.schema.estimate_dtype)
        for stripe in old.stripes:
            stripe.select(model)[:] = decode_vector(load_blob(generation.get_blob_name(stripe.index)), stripe.bounds)
        replica.start_generation(generation.number, old.schema, model)
    return replica


def _convert_join(old: State, state: ShareState) -> None:
    replica, ledger = state.replica, old.ledger
    # A rolled-back copy shares the join of its original. If it does not know that id, it joins with no weight.
    weight_units = old.joined_weight if ledger.former_peer_id else ledger.joined_weight
    has_stepped = (
        _is_trainer(old) and old.receipts.count > 0 and (old.is_last_update_step or _has_trainer_checkpoint(old))
    )
    step_weight = min(to_float(old.step_weights.own_weight or old.joined_weight), MAX_JOINED_WEIGHT) * has_stepped
    replica.merge_joins(
        {replica.join_id: Join(weight_units, int(old.has_left), replica.generation_number, step_weight)}
    )
    replica.has_joined = True
    others = [each for key, each in ledger.observations.items() if key not in (replica.join_id, ledger.peer_id)]
    leavers = {JoinId(each.lineage.peer_id): each.joined_weight for each in others if each.has_left}
    publications = [] if _is_trainer(old) else list(old.publications.values())
    holder_ids = {each.owner_id for each in publications if each.sent_count > each.published_count}
    holder_ids |= {doubt.holder_id for each in publications for doubt in each.doubts}
    distance = old.training.distance
    training = Training(distance.published + distance.provisional + distance.late, old.clock)
    state.upgrade.directory = OldDirectory(
        compute_id(ledger.peer_id),
        old.receipts.count,
        _count_published_updates(old),
        tuple(sorted(map(compute_id, holder_ids - leavers.keys() - {0, ledger.peer_id}))),
        training if _is_trainer(old) else None,
        {key: units for key, units in leavers.items() if units},
        -ledger.joined_weight,
    )
    if len(leavers) == len(others):
        # The last peer of a swarm is current only once it knows that all others have left.
        replica.merge_joins({key: Join(units, 1, replica.generation_number) for key, units in leavers.items()})


def _convert_holding(old: State, state: ShareState, blobs: BlobEncoders) -> None:
    """Add the shares whose sum is exactly the mass and weight that the disk holds."""
    holding, number, author_id = old.holding, state.generation_number, compute_id(old.ledger.peer_id)
    provisional_units, update_indexes = max(0, old.ledger.joined_weight - holding.weight), _find_plain_updates(old)
    # These count whole, and in a masked sum, also if the swarm trains.
    private_bits = holding.private_stripe_bits if update_indexes else 0
    updates = {index: mass for index, mass in holding.pending.items() if private_bits >> index & 1}
    pending = {index: mass for index, mass in holding.pending.items() if index not in updates}
    # Provisional mass makes up for the outdated estimate of absent weight, so it waits for that weight.
    kept, withheld = ({}, holding.provisional_mass) if provisional_units else (holding.provisional_mass, {})

    def add_share(share: OpenShare, *masses: StripeMasses) -> None:
        state.upgrade.add_share(share)
        blobs[share.blob_name] = lambda: BLOCKS_SERIALIZER.encode(_list_blocks(old, share.weight_units, masses))

    def create_share(label: int, weight_units: int, lane: Lane = Lane.MODEL) -> OpenShare:
        return OpenShare(create_entry_id(author_id, label), weight_units, lane, number, old.stripe_count)

    join = create_share(upgrade_state.JOIN_LABEL, holding.weight + provisional_units)
    add_share(replace(join, update_indexes=(0, old.receipts.count)), pending, holding.sums, kept)
    if updates:
        add_share(
            replace(create_share(upgrade_state.UPDATES_LABEL, 0, Lane.UPDATE), update_indexes=update_indexes), updates
        )
    if provisional_units:
        add_share(replace(create_share(upgrade_state.REPAYMENT_LABEL, -provisional_units), is_repayment=True), withheld)
    state.upgrade.claims.append(WeightClaim(join.entry_id, holding.weight - old.ledger.joined_weight, number))
    blobs[upgrade_state.ESTIMATE_BLOB_NAME] = lambda: [_restore_negative_zeros(old, state.replica).tobytes()]


def _restore_negative_zeros(old: State, replica: ReplicaState) -> Array:
    """Return the estimate, with the sign that each of its zeros has in the generation's model."""
    estimate = old.holding.estimate
    return np.where((estimate == 0) & (replica.base == 0), replica.base, estimate) if len(replica.base) else estimate


def _list_blocks(old: State, weight_units: int, masses: Sequence[StripeMasses]) -> tuple[Block, ...]:
    """Return the estimate times `weight_units` plus `masses`, as one block for each stripe that has any."""
    blocks = []
    for stripe in old.stripes:
        estimate, weight = stripe.select(old.holding.estimate), to_float(weight_units)
        if parts := [each[stripe.index] for each in masses if stripe.index in each]:
            blocks.append(RawBlock(stripe.index, 1.0, sum(parts, np.multiply(estimate, weight, dtype=np.float64))))
        elif weight_units:
            blocks.append(RawBlock(stripe.index, weight, estimate))
    return tuple(blocks)


def _has_trainer_checkpoint(old: State) -> bool:
    return (old.checkpoint or b"").startswith(_TRAINER_CHECKPOINT_PREFIX)


def _is_trainer(old: State) -> bool:
    """Return whether the peer ran a `Trainer`, or preferred a newer model to the exact average as a trainer does."""
    is_enabled = old.rebases.is_enabled
    is_rebasing = (
        old.training.distance.has_trainer and not old.rebases.has_plain_updates if is_enabled is None else is_enabled
    )
    return is_rebasing or _has_trainer_checkpoint(old)


def _count_published_updates(old: State) -> int:
    publications = [old.publications.get(each.index, StripePublication()) for each in old.stripes]
    return min(min([each.published_count, *(doubt.start for doubt in each.doubts)]) for each in publications)


def _find_plain_updates(old: State) -> IndexRange | None:
    """Return the indexes of the updates that may be unpublished, or None if there are none or they are steps."""
    first_index = _count_published_updates(old) + 1
    is_step = old.is_last_update_step or _has_trainer_checkpoint(old)
    return (first_index, old.receipts.count) if first_index <= old.receipts.count and not is_step else None
