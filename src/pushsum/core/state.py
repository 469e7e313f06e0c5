"""Everything that a peer keeps on disk, and the records that change it."""

from dataclasses import dataclass, field, replace

import numpy as np

from pushsum.accounts import records as replica_records
from pushsum.accounts.records import ReplicaRecord
from pushsum.accounts.state import ReplicaState
from pushsum.base.arrays import Array
from pushsum.base.constraints import check_range
from pushsum.base.contacts import SavedContacts
from pushsum.base.receipts import Receipts
from pushsum.base.saved_clock import SavedClock
from pushsum.base.saved_link import SavedLink
from pushsum.codec.generations import Generation
from pushsum.errors import CorruptDataError
from pushsum.metrics.recorder import MAX_COVERED_IDS_SIZE_BYTES, MAX_ENCODED_IDS_SIZE_BYTES
from pushsum.results import Receipt
from pushsum.tensors.schema import TensorSchema
from pushsum.upgrade import state as upgrade_state
from pushsum.upgrade.state import UpgradeRecord, UpgradeState

# The estimate that the peer adopted, as raw values of the estimate's dtype.
ADOPTED_BLOB_NAME = "adopted-estimate"


@dataclass(frozen=True, slots=True)
class DirectoryIdentity:
    """An empty blob, and the identity that its file had when it was created. See `copy_detection.py`."""

    blob_name: str
    file_identity: str | None
    # Whether it was created by a clean stop.
    is_stopped: bool = False


@dataclass(frozen=True, slots=True)
class PendingJoin:
    model: Array
    # Whether the peer joins with the swarm's estimate, and with `model` only if there is no other peer.
    adopts_estimate: bool


@dataclass(slots=True)
class Download:
    """A generation that the peer has yet to switch to."""

    generation: Generation
    # Bit i is set once piece i is in the archive, under `generation.get_blob_name(i)`.
    piece_mask: int = 0

    @property
    def is_complete(self) -> bool:
        return self.piece_mask.bit_count() == self.generation.piece_count

    def has_piece(self, index: int) -> bool:
        return bool(self.piece_mask >> index & 1)


@dataclass(eq=False)
class ShareState:
    swarm_id: str
    replica: ReplicaState
    # None once `replica` has the join.
    pending_join: PendingJoin | None
    has_adopted: bool = False
    has_left: bool = False
    receipts: Receipts = field(default_factory=Receipts)
    checkpoint: bytes | None = None
    contacts: SavedContacts = field(default_factory=SavedContacts)
    clock: SavedClock = field(default_factory=SavedClock)
    # None before the first start.
    identity: DirectoryIdentity | None = None
    # How often this directory has turned out to be a copy.
    rollback_count: int = 0
    # The signed description of `replica`'s generation, or None in generation 0. The archive has all of its pieces.
    generation: Generation | None = None
    download: Download | None = None
    # By update id, the weight of each step whose receipt still has the expected scale.
    pending_steps: dict[str, float] = field(default_factory=dict)
    upgrade: UpgradeState = field(default_factory=UpgradeState)
    # The latest results of `MetricRecorder.take_sent_ids`.
    metric_ids: bytes = b""
    # And those of `take_covered_ids`.
    covered_metric_ids: bytes = b""
    link: SavedLink = field(default_factory=SavedLink)
    # The last statement of the dedicated seeds, to this peer or through a neighbor, before it had the trained model.
    has_swarm_trained: bool = False

    @property
    def schema(self) -> TensorSchema:
        return self.replica.schema

    @property
    def joined_weight(self) -> int:
        return self.replica.weight_units

    @property
    def generation_number(self) -> int:
        return self.generation.number if self.generation else 0

    @property
    def knows_other_peers(self) -> bool:
        return bool(self.contacts.view) or len(self.replica.joins) > self.replica.has_joined

    def get_newest_generation(self) -> Generation | None:
        return self.download.generation if self.download else self.generation

    def get_newest_schema(self) -> TensorSchema:
        return self.download.generation.schema if self.download else self.schema

    def list_piece_blobs(self) -> dict[tuple[int, int], str]:
        """Return the blob name of each saved piece, by (generation number, piece index)."""
        downloads = [self.download, Download(self.generation, piece_mask=-1) if self.generation else None]
        return {
            (each.generation.number, index): each.generation.get_blob_name(index)
            for each in filter(None, downloads)
            for index in range(each.generation.piece_count)
            if each.has_piece(index)
        }

    def list_blob_names(self) -> set[str]:
        names = {*self.list_piece_blobs().values(), *self.upgrade.list_blob_names()}
        names |= {self.identity.blob_name} if self.identity else set()
        return names | {ADOPTED_BLOB_NAME} if self.has_adopted else names

    def verify(self) -> None:
        """Raise CorruptDataError unless the replica is valid, and either it or `pending_join` has the join."""
        self.replica.verify()
        if (number := self.replica.generation_number) != self.generation_number:
            raise CorruptDataError(f"the replica is in generation {number}, expected {self.generation_number}")
        if ((join := self.pending_join) is None) != self.replica.has_joined:
            raise CorruptDataError(f"has_joined is {self.replica.has_joined}, which contradicts pending_join")
        if join is not None and (len(join.model) != self.schema.size or not np.isfinite(join.model).all()):
            raise CorruptDataError(f"the model of pending_join is not {self.schema.size} finite values")


@dataclass(frozen=True, slots=True)
class JoinSaved:
    has_adopted: bool


@dataclass(frozen=True, slots=True)
class ReceiptIssued:
    receipt: Receipt
    # The key for `Receipts.form_ids`, if there is one.
    form_id: str | None


@dataclass(frozen=True, slots=True)
class StepPending:
    update_id: str
    step_weight: float
    # The author id and the stop of the step.
    label: tuple[int, int]


@dataclass(frozen=True, slots=True)
class StepSettled:
    update_id: str
    # None leaves the receipt as it is.
    scale: float | None
    is_scale_exact: bool = False


@dataclass(frozen=True, slots=True)
class CheckpointSaved:
    checkpoint: bytes


@dataclass(frozen=True, slots=True)
class MetricIdsSent:
    data: bytes
    covered_data: bytes = b""


@dataclass(frozen=True, slots=True)
class CopyDetected:
    pass


@dataclass(frozen=True, slots=True)
class SwarmTrainingStated:
    has_swarm_trained: bool


@dataclass(frozen=True, slots=True)
class SwarmLeft:
    pass


@dataclass(frozen=True, slots=True)
class DownloadStarted:
    generation: Generation


@dataclass(frozen=True, slots=True)
class PieceSaved:
    piece_index: int


@dataclass(frozen=True, slots=True)
class DownloadFinished:
    """Follows the replica's `GenerationStarted`, in the same batch."""


@dataclass(frozen=True, slots=True)
class ReplicaChanged:
    """Nests `record`, so that both unions can grow without changing each other's tags."""

    record: ReplicaRecord


@dataclass(frozen=True, slots=True)
class UpgradeChanged:
    record: UpgradeRecord


# A record's index is its tag on disk, so new ones go at the end.
ShareRecord = (
    ReplicaChanged
    | JoinSaved
    | ReceiptIssued
    | CheckpointSaved
    | SavedContacts
    | SavedClock
    | DirectoryIdentity
    | CopyDetected
    | SwarmLeft
    | StepPending
    | StepSettled
    | DownloadStarted
    | PieceSaved
    | DownloadFinished
    | UpgradeChanged
    | MetricIdsSent
    | SavedLink
    | SwarmTrainingStated
)


def apply_record(state: ShareState, record: ShareRecord) -> None:
    match record:
        case ReplicaChanged():
            replica_records.apply_record(state.replica, record.record)
        case UpgradeChanged():
            upgrade_state.apply_record(state.upgrade, record.record)
        case JoinSaved(has_adopted):
            state.pending_join, state.has_adopted = None, has_adopted
        case ReceiptIssued(receipt, form_id):
            state.receipts.add(receipt)
            if form_id is not None:
                state.receipts.form_ids[form_id] = receipt.update_id
        case StepPending(update_id, step_weight, label):
            # The receipt of an old directory's step precedes this record.
            if update_id not in state.receipts.recent:
                state.receipts.add_step_label(*label)
            state.pending_steps[update_id] = step_weight
        case StepSettled(update_id, scale, is_scale_exact):
            state.pending_steps.pop(update_id, None)
            if (settled := state.receipts.recent.get(update_id)) is not None and scale is not None:
                state.receipts.recent[update_id] = replace(settled, scale=scale, is_scale_exact=is_scale_exact)
        case CheckpointSaved(checkpoint):
            state.checkpoint = checkpoint
        case MetricIdsSent(data, covered_data):
            state.covered_metric_ids = (state.covered_metric_ids + covered_data)[-MAX_COVERED_IDS_SIZE_BYTES:]
            state.metric_ids = (state.metric_ids + data)[-MAX_ENCODED_IDS_SIZE_BYTES:]
        case SavedContacts():
            state.contacts = record
        case SavedClock():
            state.clock = record
        case SavedLink():
            state.link = record
        case DirectoryIdentity():
            state.identity = record
        case CopyDetected():
            state.rollback_count += 1
        case SwarmTrainingStated(has_swarm_trained):
            state.has_swarm_trained = has_swarm_trained
        case SwarmLeft():
            state.has_left = True
        case DownloadStarted(generation):
            state.download = Download(generation)
        case PieceSaved(piece_index):
            download = _get_download(state)
            check_range("PieceSaved.piece_index", piece_index, 0, download.generation.piece_count - 1)
            download.piece_mask |= 1 << piece_index
        case DownloadFinished():
            state.generation, state.download, state.has_adopted = _get_download(state).generation, None, False
            state.pending_steps.clear()
            state.upgrade.start_generation(state.generation_number)
            if state.pending_join is not None:
                state.pending_join = replace(state.pending_join, model=state.replica.base)


def _get_download(state: ShareState) -> Download:
    if state.download is None:
        raise CorruptDataError("the log has a record of a generation whose download never started")
    return state.download


def estimate_replay_cost(state: ShareState, record: ShareRecord) -> float:
    """Return about how many passes over the model it takes to apply `record`."""
    match record.record if isinstance(record, ReplicaChanged) else None:
        case replica_records.ContributionAdded():
            return 1.0
        case replica_records.StepBlockApplied():
            # It is expanded, added and rounded, and its author updates its remainder.
            return 8.0 / len(state.replica.stripes)
        case (
            replica_records.EntrySealed()
            | replica_records.EntryAdded()
            | replica_records.BlockApplied()
            | replica_records.AccountInstalled()
            | replica_records.ForkPointsKept()
            | replica_records.BranchInstalled()
        ):
            return 1.0 / len(state.replica.stripes)
    return 0.0
