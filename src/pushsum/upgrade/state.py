"""What an upgrade keeps on disk, and the records that change it. It is empty in a swarm that had no old directory.

All mass of an old directory waits here as open shares, each of which becomes one entry once it is due. An entry's id
depends only on the old data, so that two disks with the same share add it once.
"""

from dataclasses import dataclass, field, replace
from typing import Annotated

import xxhash

from pushsum.accounts.author_log import EntryId, IndexRange
from pushsum.accounts.joins import JoinId
from pushsum.accounts.sums import Lane
from pushsum.base.constraints import Range
from pushsum.base.saved_clock import SavedClock
from pushsum.base.weights import SignedPeerUnits
from pushsum.upgrade.channels import Channel
from pushsum.wire.messages.upgrade import CursorNotice, NoticeList, WeightNotice

# The old directory's estimate, as raw values of the estimate's dtype.
ESTIMATE_BLOB_NAME = "upgrade-estimate"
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
    generation_number: Annotated[int, Range(0, 2**32 - 1)]

    @property
    def source_id(self) -> int:
        return compute_id(self.entry_id.author_id, self.entry_id.start)


@dataclass(frozen=True, slots=True)
class OpenShare:
    """Mass and weight that count once all `conditions` hold, and are dropped once any of them is false."""

    entry_id: EntryId
    weight_units: SignedPeerUnits
    lane: Annotated[Lane, Range(Lane.MODEL, Lane.UPDATE)]
    generation_number: Annotated[int, Range(0, 2**32 - 1)]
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
    """How recent the model of an old trainer is."""

    # The length of the path that the model has taken, or 0 if the release did not record it.
    distance: float
    clock: SavedClock


@dataclass(slots=True)
class OldDirectory:
    # The author of its entries: `compute_id` of its last peer id.
    author_id: int
    update_count: int
    # The updates above this index may be in the directories with the author ids `holder_ids`.
    published_count: int
    holder_ids: tuple[int, ...]
    # None unless it has taken part in training.
    training: Training | None
    # The joined weight of the peers that it knows to have left, until the map of joins has them.
    leavers: dict[JoinId, int]
    # The weight that it has added in this generation, less what a later one takes from the map of joins.
    uncarried_units: int
    # Whether the peer has yet to become current, and still serves `ESTIMATE_BLOB_NAME`.
    has_estimate: bool = True


@dataclass(frozen=True, slots=True)
class Inheritance:
    """What a leaver passes to a successor."""

    share: OpenShare | None
    inboxes: tuple[SavedInbox, ...] = ()
    claims: tuple[WeightClaim, ...] = ()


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

    def list_blob_names(self) -> set[str]:
        names = {name for name, share in self.shares.items() if share.stripe_count}
        return names | {ESTIMATE_BLOB_NAME} if self.directory and self.directory.has_estimate else names

    def add_share(self, share: OpenShare) -> None:
        self.shares[share.blob_name] = share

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
            entry_id = create_entry_id(directory.author_id, _FIRST_GENERATION_LABEL + number)
            self.add_share(OpenShare(entry_id, directory.uncarried_units, Lane.MODEL, number - 1, 0))
        directory.uncarried_units, directory.has_estimate, directory.holder_ids = 0, False, ()


@dataclass(frozen=True, slots=True)
class ShareSettled:
    blob_name: str
    # False if its receiver had credited it, or a successor has it.
    is_added: bool


@dataclass(frozen=True, slots=True)
class ShareDuplicated:
    blob_name: str


@dataclass(frozen=True, slots=True)
class EstimateReplaced:
    """The peer has become current for the first time."""


@dataclass(frozen=True, slots=True)
class LeaversMerged:
    pass


# A record's index is its tag on disk, so new ones go at the end.
UpgradeRecord = NoticeList | ShareSettled | ShareDuplicated | Inheritance | EstimateReplaced | LeaversMerged


def apply_record(state: UpgradeState, record: UpgradeRecord) -> None:
    match record:
        case NoticeList():
            state.merge_notices(record)
        case ShareSettled(blob_name, is_added):
            _settle_share(state, blob_name, is_added=is_added)
        case ShareDuplicated(blob_name):
            state.shares[blob_name] = replace(state.shares[blob_name], is_duplicate=True)
        case Inheritance(share, inboxes, claims):
            if share is not None:
                state.add_share(replace(share, update_indexes=None, is_duplicate=True))
            state.inboxes += [each for each in inboxes if each not in state.inboxes]
            state.claims += [each for each in claims if each not in state.claims]
        case EstimateReplaced() if state.directory:
            state.directory.has_estimate = False
        case LeaversMerged() if state.directory:
            state.directory.leavers = {}


def _settle_share(state: UpgradeState, blob_name: str, *, is_added: bool) -> None:
    share = state.shares.pop(blob_name)
    if is_added and state.directory is not None:
        state.directory.uncarried_units += share.weight_units
    if is_added and (claim := share.find_claim()) is not None:
        state.claims.append(claim)
