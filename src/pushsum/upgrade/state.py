"""What an upgrade keeps on disk, and the records that change it. It is empty in a swarm that had no old directory.

All mass of an old directory waits here as open shares, each of which becomes one entry once it is due. An entry's id
depends only on the old data, so that two disks with the same share add it once.
"""

from dataclasses import dataclass, field, replace
from typing import Annotated

import xxhash

from pushsum.accounts.author_log import EntryId, IndexRange, unite_ranges
from pushsum.accounts.joins import JoinId
from pushsum.accounts.sums import Identifier, Lane
from pushsum.base.constraints import Range
from pushsum.base.saved_clock import SavedClock
from pushsum.base.weights import SignedPeerUnits
from pushsum.upgrade.channels import Channel
from pushsum.wire.messages.upgrade import CursorNotice, GenerationNumber, NoticeList, WeightNotice

# The old directory's estimate, as raw values of the estimate's dtype.
ESTIMATE_BLOB_NAME = "upgrade-estimate"
# The delta of `OldDirectory.step`, in the same form.
STEP_BLOB_NAME = "upgrade-step"
# The labels of the entries whose author is an old directory. Each generation has a label for its weight.
JOIN_LABEL, UPDATES_LABEL, REPAYMENT_LABEL, _FIRST_GENERATION_LABEL = range(4)
MAX_STRIPE_COUNT = 32
# The share with this number on this channel has not been credited.
Condition = tuple[Channel, int]


def compute_id(*parts: object) -> int:
    """Return a 63-bit hash of `parts`, which must be integers or plain tuples of them."""
    return xxhash.xxh3_64_intdigest(repr(parts).encode()) >> 1


def create_entry_id(author_id: int, label: int) -> EntryId:
    return EntryId(author_id, label, label + 1)


@dataclass(frozen=True, slots=True)
class WeightClaim:
    """A `WeightNotice` to announce once the entry `entry_id` counts."""

    entry_id: EntryId
    surplus_units: SignedPeerUnits
    generation_number: GenerationNumber

    @property
    def source_id(self) -> int:
        return compute_id(self.entry_id.author_id, self.entry_id.start)


@dataclass(frozen=True, slots=True)
class OpenShare:
    """Mass and weight that count once all `conditions` hold, and are dropped once any of them is false."""

    entry_id: EntryId
    weight_units: SignedPeerUnits
    lane: Annotated[Lane, Range(Lane.MODEL, Lane.UPDATE)]
    generation_number: GenerationNumber
    # That of the blocks in its blob. With 0 it has no blob, and its mass is its weight times the generation's model.
    stripe_count: Annotated[int, Range(0, MAX_STRIPE_COUNT)]
    conditions: tuple[Condition, ...] = ()
    update_indexes: IndexRange | None = None
    # Whether its blocks need the sealing key of the first condition's channel.
    is_sealed: bool = False
    # Whether another disk may add it too.
    is_duplicate: bool = False
    # Whether it takes back its author's provisional weight, once other directories have brought that much more.
    is_repayment: bool = False
    # Whether it is the weight of a share between two directories, which the claim of neither has.
    is_surplus: bool = False

    @property
    def blob_name(self) -> str:
        conditions = [(*channel, number) for channel, number in self.conditions]
        return f"upgrade-{compute_id(self.entry_id.author_id, self.entry_id.start, *conditions):016x}"

    def find_claim(self) -> WeightClaim | None:
        return WeightClaim(self.entry_id, self.weight_units, self.generation_number) if self.is_surplus else None


def create_weight_share(author_id: int, weight_units: int, generation_number: int) -> OpenShare:
    """Return the share, without mass, that `author_id` adds to a generation if old directories are in that."""
    entry_id = create_entry_id(author_id, _FIRST_GENERATION_LABEL + generation_number)
    return OpenShare(entry_id, weight_units, Lane.MODEL, generation_number - 1, 0)


@dataclass(frozen=True, slots=True)
class WeightCorrection:
    """What the map of joins lacks, or has too much, in a generation after `generation_number` that old peers are in.

    Those peers bring the weight that they hold, which includes that of leavers and excludes what they have passed on.
    """

    units: SignedPeerUnits
    generation_number: GenerationNumber


@dataclass(frozen=True, slots=True)
class SavedInbox:
    """The cursors of the channels to the old incarnation `receiver`. They are valid once all `conditions` hold."""

    receiver: int
    # By `Channel.cursor_key`.
    cursors: dict[int, int]
    key: int = field(repr=False)
    conditions: tuple[Condition, ...] = ()


@dataclass(frozen=True, slots=True)
class Training:
    """How far the model of an old directory has been trained."""

    # The length of the path that the model has taken, or 0 if the release did not record it.
    distance: float
    clock: SavedClock
    # Whether the model replaces the average. Otherwise it counts only against the steps of the upgraded peers.
    is_trained: bool = True
    # The weight of the directory's own steps over `distance`, or 0.
    step_rate: float = 0.0
    # The other peers that it has met.
    peer_ids: tuple[JoinId, ...] = ()
    # The first swarm round of each of the last periods in which any peer has published.
    trained_rounds: tuple[int, ...] = ()


@dataclass(frozen=True, slots=True)
class OldStep:
    """A step that an old trainer had not sent. It is saved again once the peer is current."""

    update_id: str
    update_index: int
    round_index: int
    step_weight: float


@dataclass(slots=True)
class OldDirectory:
    # The author of its entries: `compute_id` of its last peer id.
    author_id: int
    update_count: int
    # The updates above this index may be in the directories with the author ids `holder_ids`.
    published_count: int
    holder_ids: tuple[int, ...]
    # None if its swarm has not trained, and its release has recorded no distance.
    training: Training | None
    # The joined weight of the peers that it knows to have left, until the map of joins has them.
    leavers: dict[JoinId, int]
    # The weight that it has added in this generation, less what a later one takes from the map of joins.
    uncarried_units: int
    # Whether the peer has yet to become current, and still serves `ESTIMATE_BLOB_NAME`.
    has_estimate: bool = True
    # Differs between copies that have different contents. It is 0 if 0.5 has migrated the directory.
    digest: int = 0
    # The updates of which it is unknown whether they count. They never become final.
    unknown_indexes: IndexRange | None = None
    # The updates that may be only in mass that a trained swarm ignores, such as the sums of an old owner.
    unconfirmed_indexes: IndexRange | None = None
    step: OldStep | None = None
    # By the author ids in `holder_ids`.
    holder_join_ids: dict[int, JoinId] = field(default_factory=dict)
    # Whether this disk has written its `WeightNotice`, which then does not show that a copy has upgraded.
    has_announced: bool = False
    # Its last local time and sequence number, which are less in a backup. They are 0 if 0.5 has migrated it.
    version: tuple[float, int] = (0.0, 0)

    @property
    def source_id(self) -> int:
        """The key of its `WeightNotice`."""
        return compute_id(self.author_id, JOIN_LABEL)

    @property
    def join_blob_name(self) -> str:
        return f"upgrade-{self.source_id:016x}"


@dataclass(frozen=True, slots=True)
class Inheritance:
    """What a leaver passes to a successor."""

    share: OpenShare | None
    inboxes: tuple[SavedInbox, ...] = ()
    claims: tuple[WeightClaim, ...] = ()
    corrections: dict[Identifier, WeightCorrection] = field(default_factory=dict)


@dataclass(eq=False)
class UpgradeState:
    directory: OldDirectory | None = None
    # By blob name.
    shares: dict[str, OpenShare] = field(default_factory=dict)
    inboxes: list[SavedInbox] = field(default_factory=list)
    claims: list[WeightClaim] = field(default_factory=list)
    # Every peer replicates these two.
    weights: dict[int, WeightNotice] = field(default_factory=dict)
    cursors: dict[tuple[int, int], CursorNotice] = field(default_factory=dict)
    # By the author id of their entries. Several disks may have the same one.
    corrections: dict[int, WeightCorrection] = field(default_factory=dict)

    def list_blob_names(self) -> set[str]:
        names = {name for name, share in self.shares.items() if share.stripe_count}
        names |= {STEP_BLOB_NAME} if self.directory and self.directory.step else set()
        return names | {ESTIMATE_BLOB_NAME} if self.directory and self.directory.has_estimate else names

    def add_share(self, share: OpenShare) -> None:
        self.shares[share.blob_name] = share

    def list_correction_shares(self, number: int) -> list[OpenShare]:
        """Return the weight that this disk must add to generation `number`, if old directories are in that."""
        return [
            replace(create_weight_share(author_id, each.units, number), is_duplicate=True)
            for author_id, each in self.corrections.items()
            if each.generation_number < number and each.units
        ]

    def find_new_notices(self, notices: NoticeList) -> NoticeList:
        """Return the notices that merging `notices` would add or change."""
        weights = {key: each.merge(self.weights.get(key, each)) for key, each in notices.weights.items()}
        cursors = {key: each.merge(self.cursors.get(key, each)) for key, each in notices.cursors.items()}
        return NoticeList(
            {key: each for key, each in weights.items() if each != self.weights.get(key)},
            {key: each for key, each in cursors.items() if each != self.cursors.get(key)},
        )

    def merge_notices(self, notices: NoticeList) -> None:
        new_notices = self.find_new_notices(notices)
        self.weights |= new_notices.weights
        self.cursors |= new_notices.cursors

    def start_generation(self, number: int) -> None:
        """Drop all mass. The weight counts again only if old directories have switched to generation `number`."""
        shares, self.shares = self.shares.values(), {}
        for share in shares:
            if share.weight_units:
                self.add_share(replace(share, stripe_count=0, update_indexes=None))
        if (directory := self.directory) is None:
            return
        if directory.uncarried_units:
            self.add_share(create_weight_share(directory.author_id, directory.uncarried_units, number))
        directory.uncarried_units, directory.has_estimate, directory.holder_ids = 0, False, ()
        directory.step = None


@dataclass(frozen=True, slots=True)
class ShareSettled:
    blob_name: str
    # False if its receiver had credited it, or a successor has it.
    is_added: bool
    # The generation to which it was added. Records of 0.5 lack it.
    generation_number: int | None = None


@dataclass(frozen=True, slots=True)
class ShareDuplicated:
    blob_name: str


@dataclass(frozen=True, slots=True)
class EstimateReplaced:
    """The peer has become current for the first time."""

    # The updates that the swarm's model may lack.
    unknown_indexes: IndexRange | None = None


@dataclass(frozen=True, slots=True)
class LeaversMerged:
    corrections: dict[int, WeightCorrection] = field(default_factory=dict)


@dataclass(frozen=True, slots=True)
class DirectorySuperseded:
    """Another copy of the old directory has upgraded before, and has the updates up to `update_count`."""

    update_count: int
    # The weight that this directory holds beyond the other copy if that is its backup, and that copy's repayment.
    differences: tuple[OpenShare, ...] = ()


@dataclass(frozen=True, slots=True)
class OldStepSettled:
    # Whether a copy of the directory may have saved it again. Otherwise this disk has, or has dropped it as stale.
    is_unknown: bool


@dataclass(frozen=True, slots=True)
class DirectoryAnnounced:
    pass


# A record's index is its tag on disk, so new ones go at the end.
UpgradeRecord = (
    NoticeList
    | ShareSettled
    | ShareDuplicated
    | Inheritance
    | EstimateReplaced
    | LeaversMerged
    | DirectorySuperseded
    | OldStepSettled
    | DirectoryAnnounced
)


def apply_record(state: UpgradeState, record: UpgradeRecord) -> None:
    match record:
        case NoticeList():
            state.merge_notices(record)
        case ShareSettled():
            _settle_share(state, record)
        case ShareDuplicated(blob_name):
            state.shares[blob_name] = replace(state.shares[blob_name], is_duplicate=True)
        case Inheritance(share, inboxes, claims, corrections):
            state.corrections |= corrections
            if share is not None:
                state.add_share(replace(share, update_indexes=None, is_duplicate=True))
            state.inboxes += [each for each in inboxes if each not in state.inboxes]
            state.claims += [each for each in claims if each not in state.claims]
        case EstimateReplaced(indexes) if state.directory:
            state.directory.unknown_indexes = unite_ranges([state.directory.unknown_indexes, indexes])
            state.directory.has_estimate = False
        case LeaversMerged(corrections) if state.directory:
            state.directory.leavers, state.corrections = {}, state.corrections | corrections
        case DirectoryAnnounced() if state.directory:
            state.directory.has_announced = True
        case DirectorySuperseded(update_count, differences) if state.directory:
            _supersede_directory(state, state.directory, update_count)
            for share in differences:
                state.add_share(share)
        case OldStepSettled(is_unknown) if state.directory and (step := state.directory.step):
            indexes = (step.update_index, step.update_index) if is_unknown else None
            state.directory.unknown_indexes = unite_ranges([state.directory.unknown_indexes, indexes])
            state.directory.step = None


def _supersede_directory(state: UpgradeState, directory: OldDirectory, update_count: int) -> None:
    """Drop all that the directory holds, except for unsent updates that the other copy cannot have."""
    state.shares = {
        name: share
        for name, share in state.shares.items()
        if share.lane is Lane.UPDATE and not share.conditions and (share.update_indexes or (0,))[0] > update_count
    }
    state.inboxes, state.claims, directory.uncarried_units = [], [], 0
    if not state.shares and directory.published_count < directory.update_count:
        directory.unknown_indexes = directory.published_count + 1, directory.update_count


def _settle_share(state: UpgradeState, record: ShareSettled) -> None:
    share = state.shares.pop(record.blob_name)
    if not (record.is_added and share.weight_units):
        return
    if share.is_duplicate and record.generation_number is not None:
        author_id = compute_id(share.entry_id.author_id, share.entry_id.start)
        state.corrections[author_id] = WeightCorrection(share.weight_units, record.generation_number)
    elif state.directory is not None:
        state.directory.uncarried_units += share.weight_units
    if (claim := share.find_claim()) is not None:
        state.claims.append(claim)
