"""The records that change a `ReplicaState`. Recovery applies them again, and reaches the same state bit for bit."""

from dataclasses import dataclass, field, replace
from functools import partial

import numpy as np

from pushsum.accounts import step_remainder
from pushsum.accounts.account import Account, AccountHeader, AccountSet, Block
from pushsum.accounts.author_log import AuthorLog, Entry, EntryId, IndexRange, unite_ranges
from pushsum.accounts.branches import Branch, BranchHeader, Progress, StepBlock
from pushsum.accounts.cohorts import AnnouncedStep
from pushsum.accounts.copies import replace_peer_id
from pushsum.accounts.forks import ForkPoint, copy_fork_point, list_fork_points, select_rivals
from pushsum.accounts.joins import Join, decode_joins
from pushsum.accounts.labels import leave_step_gap, relabel_covered_steps
from pushsum.accounts.origins import BranchOrigin, are_compatible, find_positive_segments
from pushsum.accounts.remainder_shares import MAX_RECEIVED_SHARE_COUNT, OpenShare
from pushsum.accounts.state import ReplicaState, WitnessWait
from pushsum.accounts.step_log import SparseUpload, StepEntry
from pushsum.accounts.sums import (
    Heights,
    Lane,
    SharedModel,
    add_masses,
    create_zero_mass,
    decode_mass,
)
from pushsum.accounts.value_grid import decode_branch_values
from pushsum.base.arrays import Array, Float64Array
from pushsum.compression.projection import get_projector
from pushsum.compression.rows import get_row_layout
from pushsum.tensors.schema import TensorSchema


@dataclass(frozen=True, slots=True)
class ContributionAdded:
    """Adds `values` times `factor` to the unsealed mass. Empty `values` stand for zeros."""

    values: Array
    factor: float
    # The receipts that it stands for. Index 0 is the join.
    update_indexes: IndexRange
    # The least value of each stripe's `next_label` afterwards.
    min_label: int = 0
    # Whether the labels before the last one below `min_label` stay unused.
    leaves_gap: bool = False
    # The plain updates that the batch has saved up to this one.
    batch_update_count: int = 1


@dataclass(frozen=True, slots=True)
class EntrySealed:
    stripe_index: int
    data: bytes
    lane: Lane = Lane.UPDATE
    weight_units: int = 0


@dataclass(frozen=True, slots=True)
class JoinAdopted:
    """The swarm has trained before this peer has sent its joined model, which an adoption therefore replaces."""

    stripe_index: int
    entry_id: EntryId
    lane: Lane
    data: bytes


@dataclass(frozen=True, slots=True)
class JoinRounded:
    """The account lacks the joined model, which is therefore sent as the mass in `data`."""

    stripe_index: int
    entry_id: EntryId
    data: bytes


@dataclass(frozen=True, slots=True)
class AdoptionAdded:
    """Only disk format 3 has it. It adds the mass in `data` to the unsealed mass."""

    stripe_index: int
    data: bytes


@dataclass(frozen=True, slots=True)
class SlotsAdded:
    stripe_index: int
    entry_ids: tuple[EntryId, ...]
    slots: Heights


@dataclass(frozen=True, slots=True)
class EntriesCounted:
    """Replaces `AuthorLog.counted_ids`."""

    stripe_index: int
    entry_ids: tuple[EntryId, ...]


@dataclass(frozen=True, slots=True)
class EntryAdded:
    """An entry that this disk has not sealed: that of a leaver, or mass from an upgrade."""

    stripe_index: int
    entry: Entry
    # What rounding has left of the entry's mass. Empty stands for zeros.
    remainder: Float64Array = field(default_factory=create_zero_mass)


@dataclass(frozen=True, slots=True)
class BlockApplied:
    stripe_index: int
    block: Block
    data: bytes
    # Whether this peer has written it.
    is_own: bool


@dataclass(frozen=True, slots=True)
class RemainderSaved:
    """What rounding has left of the block `block_id`. It is dropped once its account no longer lists it."""

    stripe_index: int
    block_id: int
    data: bytes


@dataclass(frozen=True, slots=True)
class RemainderAdded:
    """Adds `factor` times the mass in `data`, a share of a leaver's rounding remainder, to this peer's."""

    stripe_index: int
    data: bytes
    factor: float
    # False if it is only the remainder of a joined model.
    has_update: bool


@dataclass(frozen=True, slots=True)
class BlockReplicated:
    """Another disk has the block of `AuthorLog.unreplicated[account_id]`."""

    stripe_index: int
    account_id: int


@dataclass(frozen=True, slots=True)
class AccountInstalled:
    stripe_index: int
    header: AccountHeader
    masses: tuple[bytes, ...]


@dataclass(frozen=True, slots=True)
class JoinsMerged:
    data: bytes


@dataclass(frozen=True, slots=True)
class JoinSharingChanged:
    """Replaces `ReplicaState.is_join_shared`."""

    is_shared: bool


@dataclass(frozen=True, slots=True)
class JoinUnsettled:
    """Drops the accounts, which have only this peer's entries, and which no other peer has. A new join follows."""


@dataclass(frozen=True, slots=True)
class PeerIdReplaced:
    """This disk is a copy. It gives up its accounts, and doubts its entries, which the other copy may send too."""

    peer_id: int
    # The rounding remainder has no label, so both copies would send it. Format 3 kept it.
    drops_remainder: bool = False
    # `PossibleMove.account_id`, or 0 if the original may have been running.
    move_account_id: int = 0
    # 1 if the disk has joined, so that an audit takes no entry of `peer_id` for a join.
    first_label: int = 0


@dataclass(frozen=True, slots=True)
class StepSaved:
    stripe_index: int
    entry: StepEntry


@dataclass(frozen=True, slots=True)
class StepDropped:
    """The stripe gives up the step `update_index`, or what it has not published of it."""

    stripe_index: int
    update_index: int = 0


@dataclass(frozen=True, slots=True)
class StepsUploaded:
    """An upload of any stripe has the steps with the labels of `entry_id`, which can no longer become stale."""

    stripe_index: int
    entry_id: EntryId
    # Whether the later uploads of this stripe may scale them down, for a lower `max_weight`.
    is_scaled: bool = False


@dataclass(frozen=True, slots=True)
class SparseUploadSent:
    stripe_index: int
    upload: SparseUpload


@dataclass(frozen=True, slots=True)
class StepLent:
    """A step goes to a batch of slow trainers."""

    stripe_index: int
    entry_index: int = 0


@dataclass(frozen=True, slots=True)
class StepBlockApplied:
    stripe_index: int
    block: StepBlock
    data: bytes
    # Whether this peer has written it.
    is_own: bool


@dataclass(frozen=True, slots=True)
class StepBlockReplicated:
    """Another disk has the block of `StepLog.unreplicated`."""

    stripe_index: int


@dataclass(frozen=True, slots=True)
class BranchInstalled:
    stripe_index: int
    header: BranchHeader
    # From `encode_branch_values`. Empty stands for `ReplicaState.compute_origin`.
    data: bytes
    # Only in disk format 3, whose headers lack them: by stop, the divisors of the blocks with this peer's steps.
    divisors: dict[int, float] = field(default_factory=dict)
    # Whether it has another origin, and replaces all branches of the stripe.
    is_replacement: bool = False


@dataclass(frozen=True, slots=True)
class GenerationStarted:
    number: int
    schema: TensorSchema
    model: Array


@dataclass(frozen=True, slots=True)
class WitnessWaitChanged:
    wait: WitnessWait | None


@dataclass(frozen=True, slots=True)
class AccountRenamed:
    """This side of a fork has all entries of the other and more. Under `new_id`, it replaces that on every peer."""

    stripe_index: int
    account_id: int
    new_id: int


@dataclass(frozen=True, slots=True)
class MoveDecided:
    """The copy has taken the place of its original, or has seen that run."""


@dataclass(frozen=True, slots=True)
class ForkPointsKept:
    """This peer is about to use the accounts of an earlier run, although some member has not been a witness."""

    stripe_index: int


@dataclass(frozen=True, slots=True)
class RivalInstalled:
    stripe_index: int
    header: AccountHeader
    masses: tuple[bytes, ...]


@dataclass(frozen=True, slots=True)
class ForkPointsInherited:
    stripe_index: int
    points: tuple[ForkPoint, ...]


@dataclass(frozen=True, slots=True)
class StepAnnounced:
    """Replaces `ReplicaState.announced_step`, which the next `StepSaved` clears."""

    step: AnnouncedStep | None


@dataclass(frozen=True, slots=True)
class StepGapLeft:
    """This run saves a step, with a stop of at least `min_label`, before it has caught up. See `labels.py`."""

    min_label: int


@dataclass(frozen=True, slots=True)
class ShareOpened:
    share: OpenShare


@dataclass(frozen=True, slots=True)
class ShareClosed:
    """Forgets the open share `share_id`, or remembers that id if this peer `is_receiver`."""

    share_id: int
    is_receiver: bool


@dataclass(frozen=True, slots=True)
class TrainingWeightSaved:
    """Replaces `StepLog.training_weight`."""

    stripe_index: int
    weight: float


ReplicaRecord = (
    ContributionAdded
    | EntrySealed
    | SlotsAdded
    | EntryAdded
    | BlockApplied
    | BlockReplicated
    | AccountInstalled
    | JoinsMerged
    | PeerIdReplaced
    | JoinAdopted
    | GenerationStarted
    | StepSaved
    | StepDropped
    | StepBlockApplied
    | StepBlockReplicated
    | BranchInstalled
    | JoinRounded
    | AdoptionAdded
    | StepLent
    | RemainderSaved
    | StepsUploaded
    | EntriesCounted
    | WitnessWaitChanged
    | AccountRenamed
    | JoinSharingChanged
    | MoveDecided
    | RemainderAdded
    | JoinUnsettled
    | SparseUploadSent
    | ForkPointsKept
    | RivalInstalled
    | ForkPointsInherited
    | StepAnnounced
    | StepGapLeft
    | ShareOpened
    | ShareClosed
    | TrainingWeightSaved
)


def apply_record(state: ReplicaState, record: ReplicaRecord) -> None:
    """Apply `record`. If its contents are invalid, raise ProtocolError and leave `state` unchanged."""
    match record:
        case ContributionAdded():
            _add_contribution(state, record)
        case EntrySealed(index, data, lane, weight_units):
            bounds = state.stripes[index].bounds
            state.logs[index] = state.logs[index].seal_entry(state.peer_id, lane, weight_units, data, bounds)
        case JoinAdopted(index, entry_id, lane, data):
            state.logs[index] = state.logs[index].replace_mass(entry_id, lane, data)
        case JoinRounded(index, entry_id, data):
            state.logs[index] = state.logs[index].round_shared_model(entry_id, data, state.stripes[index].bounds)
        case SlotsAdded(index, entry_ids, slots):
            state.logs[index] = state.logs[index].add_slots(entry_ids, slots).forget_gaps(entry_ids)
        case EntriesCounted(index, entry_ids):
            state.logs[index] = replace(state.logs[index], counted_ids=entry_ids)
        case EntryAdded(index, entry, remainder):
            entry.decode_sum(state.stripes[index].bounds)
            log = state.logs[index].add_entry(entry)
            state.logs[index] = log.replace_unsealed_mass(add_masses(log.unsealed_mass, remainder))
            _set_accounts(state, index, state.accounts[index])
            _mark_joined(state)
        case BlockApplied(index, block, data, is_own):
            stripe, has_values = state.stripes[index], block.lane is Lane.SHARED_MODEL and len(data)
            mass = SharedModel.from_bytes(data, stripe.size, 0) if has_values else decode_mass(data, stripe.bounds)
            block = state.accounts[index].expand_block(block)
            accounts = state.accounts[index].apply_block(block, mass, is_own=is_own)
            if is_own:
                state.logs[index] = _mark_unreplicated(state.logs[index], block, accounts)
            _set_accounts(state, index, accounts)
            _update_rivals(state, index, [])
        case RemainderSaved(index, block_id, data):
            state.logs[index] = state.logs[index].add_remainder(block_id, data, state.accounts[index].remainders)
        case RemainderAdded(index, data, factor, has_update):
            log, share = state.logs[index], decode_mass(data, state.stripes[index].bounds)
            log = log.replace_unsealed_mass(add_masses(log.unsealed_mass, factor * share))
            state.logs[index] = replace(log, has_had_update=log.has_had_update or has_update)
        case ShareOpened(share):
            state.open_shares[share.share_id] = share
        case ShareClosed(share_id, is_receiver=True):
            state.received_share_ids = (*state.received_share_ids, share_id)[-MAX_RECEIVED_SHARE_COUNT:]
        case ShareClosed(share_id):
            del state.open_shares[share_id]
        case BlockReplicated(index, account_id):
            state.logs[index] = state.logs[index].mark_replicated({account_id})
        case AccountInstalled(index, header, masses):
            account = header.attach_payloads(masses, state.stripes[index].bounds)
            previous = state.accounts[index]
            _set_accounts(state, index, previous.install_account(account))
            kept_ids = state.accounts[index].by_id.keys() - {account.head.account_id}
            _update_rivals(state, index, [each for key, each in previous.by_id.items() if key not in kept_ids])
        case RivalInstalled(index, header, masses):
            _update_rivals(state, index, [header.attach_payloads(masses, state.stripes[index].bounds)])
        case ForkPointsKept(index):
            accounts, bounds = state.accounts[index], state.stripes[index].bounds
            state.fork_points[index] = list_fork_points(accounts, state.logs[index], state.peer_id, bounds)
        case ForkPointsInherited(index, points):
            state.inherited_points[index] = tuple(copy_fork_point(each, state.stripes[index].bounds) for each in points)
        case AccountRenamed(index, account_id, new_id):
            if account_id in (log := state.logs[index]).unreplicated:
                state.logs[index] = replace(log, unreplicated=log.unreplicated | {new_id: 1})
            _set_accounts(state, index, state.accounts[index].rename_account(account_id, new_id))
        case JoinsMerged(data):
            state.merge_joins(decode_joins(data))
        case WitnessWaitChanged(wait):
            state.witness_wait = wait
        case PeerIdReplaced(peer_id, drops_remainder, move_account_id, first_label):
            replace_peer_id(
                state, peer_id, first_label, drops_remainder=drops_remainder, move_account_id=move_account_id
            )
        case TrainingWeightSaved(index, weight):
            state.step_logs[index] = replace(state.step_logs[index], training_weight=weight)
        case StepAnnounced(step):
            state.announced_step = step
        case StepGapLeft(min_label):
            leave_step_gap(state, min_label)
        case MoveDecided():
            state.move = None
        case GenerationStarted(number, schema, model):
            state.start_generation(number, schema, model)
        case JoinUnsettled():
            state.start_generation(state.generation_number, state.schema, state.base)
        case JoinSharingChanged(is_shared):
            state.is_join_shared = is_shared
        case AdoptionAdded(index, data):
            log = state.logs[index]
            state.logs[index] = log.add_mass(decode_mass(data, state.stripes[index].bounds), (0, 0)) if data else log
        case _:
            _apply_step_record(state, record)


def _apply_step_record(
    state: ReplicaState,
    record: StepSaved
    | StepsUploaded
    | SparseUploadSent
    | StepDropped
    | StepLent
    | StepBlockApplied
    | StepBlockReplicated
    | BranchInstalled,
) -> None:
    index = record.stripe_index
    stripe, log, progress = state.stripes[index], state.step_logs[index], state.progress[index]
    match record:
        case StepSaved(_, entry):
            state.step_logs[index] = (log.drop_remainder() if entry.has_remainder else log).add_entry(entry)
            state.announced_step = None
        case SparseUploadSent(_, upload):
            state.step_logs[index] = step_remainder.add_sparse_upload(log, upload)
        case StepsUploaded(_, entry_id, is_scaled):
            state.step_logs[index] = log.mark_uploaded(
                entry_id.author_id, entry_id.start, entry_id.stop, is_scaled=is_scaled
            )
        case StepDropped(_, update_index):
            state.step_logs[index] = step_remainder.finish_sparse_uploads(log.drop_step(update_index, state.peer_id))
        case StepLent(_, entry_index):
            state.step_logs[index] = log.lend_entry(entry_index)
        case StepBlockReplicated():
            state.step_logs[index] = log.mark_replicated()
        case StepBlockApplied(_, block, data, is_own):
            if block.projection is None:
                progress = progress.apply_block(block, decode_mass(data, stripe.bounds))
            else:
                projector = get_projector(state.schema, stripe, block.projection)
                values = decode_mass(data, projector.bounds)
                mass, row_weights = projector.expand_mass(values), projector.compute_row_weights(values)
                previous, progress = progress, progress.apply_block(block, mass, projector, row_weights)
                added = block.expand_manifest(previous.find_parent(block).header.manifest).manifest
                state.step_logs[index] = step_remainder.keep_unsent_rows(
                    log, state.peer_id, added, projector, stripe.bounds
                )
            manifest = progress.branches[block.head.chain_id].header.manifest
            divisors = log.map_block_divisor(manifest, block.divisor, state.peer_id)
            _set_progress(state, index, progress, block.head.chain_id, divisors, is_own=is_own)
        case BranchInstalled(_, header, data, divisors, is_replacement):
            dtype = np.dtype(state.schema.estimate_dtype)
            values = decode_branch_values(data, stripe.bounds, dtype) if data else state.compute_origin(index)
            if not data:
                positive = np.packbits(find_positive_segments(values, stripe.bounds)).tobytes()
                header = replace(header, origin=replace(BranchOrigin.from_values(values), positive_segments=positive))
            installed = (Progress({}) if is_replacement else progress).install_branch(Branch(header, values))
            if is_replacement:
                state.progress[index] = progress = installed
                state.step_logs[index] = log = log.record_origin_change().mark_replicated()
            if installed.count_labels(state.peer_id) > progress.count_labels(state.peer_id):
                state.step_logs[index] = step_remainder.keep_branch_rows(
                    log,
                    state.peer_id,
                    header.manifest,
                    header.author_divisors,
                    progress.merged.header.author_divisors.find_projection_digest(progress.manifest, state.peer_id)
                    if progress.merged
                    else None,
                    partial(get_projector, state.schema, stripe),
                    partial(
                        step_remainder.find_changed_mask, get_row_layout(state.schema, stripe), progress.merged, values
                    ),
                    stripe.bounds,
                )
            divisors = divisors | log.map_branch_divisors(header.manifest, header.author_divisors, state.peer_id)
            _set_progress(state, index, installed, header.head.chain_id, divisors)


def _set_progress(
    state: ReplicaState,
    index: int,
    progress: Progress,
    chain_id: int,
    divisors: dict[int, float],
    *,
    is_own: bool = False,
) -> None:
    """Replace the stripe's progress, whose branch `chain_id` is new."""
    header = progress.branches[chain_id].header
    relabel_covered_steps(state, index, header.manifest)
    log = state.step_logs[index]
    if not _continues_model(state, index, progress):
        log = log.record_origin_change()
    state.progress[index] = progress
    state.is_forked |= header.manifest.get_stop(state.peer_id) > log.issued_label
    if not is_own and any(header.has_block(*each) for each in log.unreplicated.items()):
        log = log.mark_replicated()
    own_head = {chain_id: header.head.height} if is_own else None
    log = step_remainder.finish_sparse_uploads(log.drop_published(header.manifest, divisors, own_head))
    state.step_logs[index] = step_remainder.drop_stale_remainder(log, progress.step_block_count)
    state.accounts[index] = state.accounts[index].drop_model_masses()
    state.logs[index] = state.logs[index].drop_join_remainder()


def _continues_model(state: ReplicaState, index: int, progress: Progress) -> bool:
    """Return whether steps on the model that the stripe serves apply to `progress` too."""
    if state.progress[index].branches or progress.merged is None:
        return are_compatible(state.progress[index].origin, progress.origin)
    # A peer may have joined with the swarm's initial model, or with its trained one.
    own = BranchOrigin.from_values(state.compute_origin(index, state.find_provisional_total(index)))
    return are_compatible(own, progress.origin) or are_compatible(own, BranchOrigin.from_values(progress.merged.values))


def _add_contribution(state: ReplicaState, record: ContributionAdded) -> None:
    for stripe in state.stripes:
        log, values = state.logs[stripe.index], stripe.select(record.values)
        log = log.skip_labels(record.min_label - 1) if record.leaves_gap else log
        log = replace(log, batch_update_count=record.batch_update_count)
        state.logs[stripe.index] = log.add_mass(values, record.update_indexes, record.min_label, record.factor)
    if record.update_indexes[0] == 0:
        _mark_joined(state)


def _mark_joined(state: ReplicaState) -> None:
    state.has_joined = True
    if state.join_id not in state.joins:
        state.merge_joins({state.join_id: Join(state.weight_units, 0, state.generation_number)})


def _mark_unreplicated(log: AuthorLog, block: Block, accounts: AccountSet) -> AuthorLog:
    """Return `log` after this peer's own `block`, which has produced `accounts`."""
    final = [each.update_indexes for each in log.entries if each.entry_id.is_in(accounts.final_header.manifest)]
    has_own_entry = any(each.manifest.overlaps(block.added.manifest) for each in log.list_entry_ids())
    if not (final or has_own_entry or log.unreplicated.keys() & block.absorbed):
        return log
    unreplicated = log.unreplicated | {block.head.account_id: block.head.height}
    return replace(
        log, unreplicated=unreplicated, unreplicated_indexes=unite_ranges([log.unreplicated_indexes, *final])
    )


def _update_rivals(state: ReplicaState, index: int, candidates: list[Account]) -> None:
    if rivals := select_rivals([*state.rivals.pop(index, {}).values(), *candidates], state.accounts[index]):
        state.rivals[index] = rivals


def _set_accounts(state: ReplicaState, index: int, accounts: AccountSet) -> None:
    manifest, log = accounts.final_header.manifest, state.logs[index]
    if log.block_remainders:
        log = log.drop_remainders(state.accounts[index].remainders.keys() - accounts.remainders.keys())
    bounds = state.stripes[index].bounds
    own_ids = (each for each in log.list_entry_ids() if each.author_id == state.peer_id)
    has_conflict = any(each.conflicts_with(manifest) for each in own_ids)
    state.is_forked |= log.has_labels_in_gap(state.peer_id, manifest)
    state.is_forked |= has_conflict or manifest.get_stop(state.peer_id) > log.sealed_label
    state.accounts[index] = accounts.drop_model_masses() if state.progress[index].branches else accounts
    if absorbed_ids := log.unreplicated.keys() - accounts.by_id.keys():
        log = log.mark_replicated(absorbed_ids)
    state.logs[index] = log.clear_copy_doubts(manifest).trim_copied_entry(manifest).drop_final_entries(manifest, bounds)
