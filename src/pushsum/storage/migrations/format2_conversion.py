"""Converts a replayed state of disk format 2 to the current one. See docs/disk-format.md.

The result depends only on the old files, and no new blob replaces one that the conversion reads. A migration that is
interrupted before it replaces the state file can therefore start over.
"""

from collections.abc import Callable, Sequence
from dataclasses import replace

import numpy as np

from pushsum.accounts.author_log import IndexRange, unite_ranges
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
from pushsum.upgrade.state import OldDirectory, OldStep, OpenShare, Training, WeightClaim, compute_id, create_entry_id
from pushsum.wire.messages.upgrade import MAX_MAGNITUDE

# Every release's `Trainer` starts its checkpoint with this.
_TRAINER_CHECKPOINT_PREFIX = b'{"format": "pushsum-trainer-1"'
# A peer gave such ids to the updates that moved its outdated mass to a newer model.
_REBASE_ID_PREFIX = "rebase-"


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
        _convert_unpublished_updates(old, state, blobs)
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
    has_stepped = old.receipts.count > 0 and (old.is_last_update_step or _has_trainer_checkpoint(old))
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
    holder_ids -= {0, ledger.peer_id, *leavers}
    state.upgrade.directory = OldDirectory(
        compute_id(ledger.peer_id),
        old.receipts.count,
        _count_published_updates(old),
        tuple(sorted(map(compute_id, holder_ids))),
        _describe_training(old, step_weight, [JoinId(each.lineage.peer_id) for each in others]),
        {key: units for key, units in leavers.items() if units},
        -ledger.joined_weight,
        digest=compute_id(ledger.head.incarnation, ledger.head.sequence, old.receipts.count, old.holding.weight) or 1,
        holder_join_ids={compute_id(each): JoinId(each) for each in holder_ids},
        version=(min(max(0.0, old.clock.local_time), MAX_MAGNITUDE), min(max(0, ledger.head.sequence), 2**62)),
    )
    if len(leavers) == len(others):
        # The last peer of a swarm is current only once it knows that all others have left.
        replica.merge_joins({key: Join(units, 1, replica.generation_number) for key, units in leavers.items()})


def _describe_training(old: State, step_weight: float, peer_ids: list[JoinId]) -> Training | None:
    saved = old.training.distance
    distance = min(saved.published + saved.provisional + saved.late, MAX_MAGNITUDE)
    if not (distance or _is_trainer(old)):
        return None
    number = old.generation.number if old.generation else 0
    receipts = (each for each in old.receipts.recent.values() if not each.update_id.startswith(_REBASE_ID_PREFIX))
    step_count = sum(each.generation == number for each in receipts)
    step_rate = min(step_weight * step_count / distance, MAX_MAGNITUDE) if distance else 0.0
    rounds = tuple(first_round for first_round, _ in saved.publishers)
    return Training(distance, old.clock, _has_trained(old), step_rate, tuple(peer_ids), rounds)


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

    def create_share(label: int, weight_units: int) -> OpenShare:
        return OpenShare(create_entry_id(author_id, label), weight_units, Lane.MODEL, number, old.stripe_count)

    join = create_share(upgrade_state.JOIN_LABEL, holding.weight + provisional_units)
    add_share(replace(join, update_indexes=(0, old.receipts.count)), pending, holding.sums, kept)
    if updates and update_indexes:
        # Copies of the directory whose first unpublished update differs have different updates.
        entry_id = create_entry_id(compute_id(author_id, update_indexes[0]), upgrade_state.UPDATES_LABEL)
        add_share(OpenShare(entry_id, 0, Lane.UPDATE, number, old.stripe_count, update_indexes=update_indexes), updates)
    if provisional_units:
        add_share(replace(create_share(upgrade_state.REPAYMENT_LABEL, -provisional_units), is_repayment=True), withheld)
    state.upgrade.claims.append(WeightClaim(join.entry_id, holding.weight - old.ledger.joined_weight, number))
    blobs[upgrade_state.ESTIMATE_BLOB_NAME] = lambda: [_restore_negative_zeros(old, state.replica).tobytes()]


def _convert_unpublished_updates(old: State, state: ShareState, blobs: BlobEncoders) -> None:
    """A trained model replaces the mass that `_convert_holding` puts into the join, and that of an owner's sums.

    So keep a trainer's last step as far as it was not sent, and note which updates may have been lost in such mass.
    """
    directory, holding, count = state.upgrade.directory, old.holding, old.receipts.count
    assert directory is not None
    publications = old.publications.values()
    # Pairs has no publications.
    is_unpublished = bool(holding.private_stripe_bits or old.training.pending_norm)
    first_index = directory.published_count + 1 if publications else count + 1 - is_unpublished
    # Only a trainer's published steps are in every later model. Other mass is spread unevenly over the directories.
    if first_index > 1 and (not publications or not _is_trainer(old) or old.rebases.has_plain_updates):
        directory.unconfirmed_indexes = 1, min(first_index - 1, count)
    if not 0 < first_index <= count:
        return
    unsent = {index: mass for index, mass in holding.pending.items() if holding.private_stripe_bits >> index & 1}
    was_sent = not unsent or any(each.doubts or each.sent_count >= first_index for each in publications)
    was_sent |= any(channel.is_upload and outbox.shares for channel, outbox in old.outboxes.items())
    receipt = next(reversed(old.receipts.recent.values()))
    is_step = _has_trained(old) and old.is_last_update_step and not receipt.update_id.startswith(_REBASE_ID_PREFIX)
    if unsent and is_step and receipt.scale:
        delta = np.zeros(old.schema.size)
        for index, mass in unsent.items():
            old.stripes[index].select(delta)[:] = mass / (to_float(old.joined_weight) * receipt.scale)
        blobs[upgrade_state.STEP_BLOB_NAME] = lambda: [delta.tobytes()]
        step_weight = state.replica.joins[state.replica.join_id].step_weight
        directory.step = OldStep(receipt.update_id, count, receipt.round_index, step_weight)
        state.receipts.recent[receipt.update_id] = replace(receipt, is_scale_exact=False)
    is_kept = first_index == count if directory.step else _find_plain_updates(old) is not None
    if was_sent or not is_kept:
        directory.unconfirmed_indexes = unite_ranges([directory.unconfirmed_indexes, (first_index, count)])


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


def _has_trained(old: State) -> bool:
    """A peer that has had a plain update did not rebase, but has the model of the trainers that it has mixed with."""
    return _is_trainer(old) or old.training.distance.has_trainer


def _count_published_updates(old: State) -> int:
    publications = [old.publications.get(each.index, StripePublication()) for each in old.stripes]
    return min(min([each.published_count, *(doubt.start for doubt in each.doubts)]) for each in publications)


def _find_plain_updates(old: State) -> IndexRange | None:
    """Return the indexes of the updates that may be unpublished, or None if there are none.

    The steps of a swarm that only averaged are among them, and those of a trained swarm are not.
    """
    first_index = _count_published_updates(old) + 1
    is_step = _has_trained(old) and (old.is_last_update_step or _has_trainer_checkpoint(old))
    return (first_index, old.receipts.count) if first_index <= old.receipts.count and not is_step else None
