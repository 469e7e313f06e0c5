"""Everything that a peer keeps on disk. Only `transitions.apply_record` changes it."""

import math
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from functools import cached_property

import numpy as np

from pushsum.base.arrays import Array, Buffer, Float64Array
from pushsum.base.constraints import SwarmTime
from pushsum.errors import CorruptDataError
from pushsum.ledger.channels import Channel
from pushsum.ledger.generations import Generation
from pushsum.ledger.ledger import MODEL_MASS_NAME, Ledger
from pushsum.ledger.local_mass import LocalMass
from pushsum.ledger.rebase_state import SavedDistance, SavedRebases
from pushsum.ledger.receipts import Receipts
from pushsum.ledger.shares import (
    BLOCKS_SERIALIZER,
    SHARES_SERIALIZER,
    Block,
    CodedBlock,
    Contact,
    MassShare,
    Outbox,
    PublishShare,
    RawBlock,
    Share,
    WeightShare,
    read_block,
)
from pushsum.ledger.staged_shares import StagedMasses
from pushsum.ledger.step_weights import StepWeights
from pushsum.ledger.weights import Weight, to_float, to_units
from pushsum.serialization import Serializer
from pushsum.tensors.arithmetic import add_scaled, compute_max_magnitude
from pushsum.tensors.schema import TensorSchema
from pushsum.tensors.stripes import Stripe, choose_stripe_count, split_stripes

# The estimate that the peer adopted, as raw values of the estimate's dtype.
ADOPTED_BLOB_NAME = "adopted-estimate"
# The updates whose index is above the first number, and at most the second.
UpdateRange = tuple[int, int]


@dataclass(frozen=True, slots=True)
class SavedClock:
    swarm_time: float = 0.0
    local_time: float = 0.0
    # None before the first start.
    wall_time: float | None = None
    # The local time of the last mix, or None if the peer has never mixed.
    mixed_at: float | None = None
    # The round period that `swarm_time` counts in, or None if it is the one in the settings.
    period_s: float | None = None
    # Keeps `round_index` continuous when the round period changes.
    round_offset: float = 0.0
    # `Clock.mixed_round`, or None if it is to be derived from `mixed_at`.
    mixed_round: float | None = None


@dataclass(frozen=True, slots=True)
class SavedContacts:
    view: tuple[Contact, ...] = ()
    # Addresses that have stopped answering.
    lost: tuple[str, ...] = ()
    rendezvous: str | None = None


@dataclass(frozen=True, slots=True)
class HeaviestPeer:
    """The largest joined weight that a peer knows of, and the swarm time at which it was last in a group."""

    weight: Weight = 0.0
    seen_at: SwarmTime = 0.0


@dataclass(frozen=True, slots=True)
class CountedMember:
    """A peer for which this one keeps its sums, this one included."""

    contact: Contact
    weight: int
    # Whether it commits shares to this peer unasked, as an owner or the coordinator.
    is_sender: bool


@dataclass(frozen=True, slots=True)
class Doubt:
    """The peer `holder_id` may hold one stripe of the updates whose index is above `start`, and at most `end`."""

    holder_id: int
    start: int
    end: int
    # It has received them after this time.
    sent_at: SwarmTime
    # Whether this peer has held weight, which entitles it to a part of the sum.
    has_weight: bool


@dataclass(frozen=True, slots=True)
class SumForward:
    """A former owner has sent its sum of a stripe to the next owner, `receiver`."""

    receiver: Contact
    # The former owner's last publish. The sum has the uploads that arrived later.
    published_at: SwarmTime
    sent_at: SwarmTime


@dataclass(frozen=True, slots=True)
class StripePublication:
    """Where one stripe of the peer's updates is. See `mixing/member/publication.py`."""

    # The updates up to this index are published, except those in `doubts`.
    published_count: int = 0
    # The later ones up to this index are with `owner_id`, which has received them after `sent_at`.
    sent_count: int = 0
    owner_id: int = 0
    sent_at: SwarmTime = 0.0
    doubts: tuple[Doubt, ...] = ()
    # The last sums that this peer has forwarded as the stripe's owner, for the doubts of its members.
    forwards: tuple[SumForward, ...] = ()


@dataclass(frozen=True, slots=True)
class RecoveredParts:
    """This peer's parts of the sums of the absent `owner`, which it has yet to compensate. They are no mass so far."""

    owner: Contact
    blocks: tuple[CodedBlock, ...] = ()
    # The incarnations whose flows those sums have.
    contributors: tuple[int, ...] = ()


@dataclass(slots=True)
class Download:
    """A generation that the peer has yet to switch to."""

    generation: Generation
    # Bit i is set once piece i is in the archive.
    piece_mask: int = 0


@dataclass
class PeerState:
    swarm_id: str
    schema: TensorSchema
    stripe_count: int
    # The `weight` argument of the join, which multiplies every update.
    joined_weight: int
    holding: LocalMass
    ledger: Ledger
    is_joining: bool
    has_adopted: bool = False
    has_left: bool = False
    outboxes: dict[Channel, Outbox] = field(default_factory=dict)
    staged: StagedMasses = field(default_factory=dict)
    counted: tuple[CountedMember, ...] = ()
    # The peers that this one has most recently been in a group with. They check its next restart.
    recent_partners: tuple[Contact, ...] = ()
    receipts: Receipts = field(default_factory=Receipts)
    checkpoint: bytes | None = None
    contacts: SavedContacts = field(default_factory=SavedContacts)
    clock: SavedClock = field(default_factory=SavedClock)
    # Whether an update may count more than once in the peer's mass. See `mixing/late_mass.py`.
    has_late_mass: bool = False
    heaviest_peer: HeaviestPeer = field(default_factory=HeaviestPeer)
    # None in generation 0. The archive has all its pieces.
    generation: Generation | None = None
    download: Download | None = None
    # By stripe index.
    publications: dict[int, StripePublication] = field(default_factory=dict)
    # Whether the last update that was not zero was submitted with `as_step`.
    is_last_update_step: bool = False
    training: SavedDistance = field(default_factory=SavedDistance)
    rebases: SavedRebases = field(default_factory=SavedRebases)
    # A moving average of the estimate. Only a peer that mixes in pairs and rebases has one.
    trailing_estimate: Array | None = None
    # A rollback has removed these with the rest of the resumed mass. Only the other copy can have uploaded them.
    written_off_updates: tuple[UpdateRange, ...] = ()
    # Packed bits that mark the values -0.0 of the generation's model, or None if it has none.
    negative_zero_bits: bytes | None = None
    # The saved local time of the first connection since the last handover. See `transfer/expected_senders.py`.
    connected_since: float | None = None
    step_weights: StepWeights = field(default_factory=StepWeights)
    # By the owner's incarnation.
    recovered_parts: dict[int, RecoveredParts] = field(default_factory=dict)

    @property
    def own_contact(self) -> Contact:
        """This incarnation's contact, without an address. Its receiver substitutes the address that it knows."""
        return Contact(self.ledger.peer_id, self.ledger.head.incarnation, None)

    @property
    def generation_number(self) -> int:
        return self.generation.number if self.generation else 0

    @cached_property
    def stripes(self) -> tuple[Stripe, ...]:
        return split_stripes(self.schema.bounds, self.stripe_count)

    def get_newest_generation(self) -> Generation | None:
        return self.download.generation if self.download else self.generation

    def set_generation(self, generation: Generation) -> None:
        self.generation, self.schema, self.stripe_count = generation, generation.schema, generation.piece_count
        vars(self).pop("stripes", None)

    def list_updates_in_doubt(self) -> list[UpdateRange]:
        """Return the updates of which a former owner may hold a stripe, as ascending, disjoint ranges."""
        ranges: list[UpdateRange] = []
        doubts = (each for saved in self.publications.values() for each in saved.doubts)
        for start, end in sorted((each.start, each.end) for each in doubts):
            previous = ranges.pop() if ranges and start <= ranges[-1][1] else (start, end)
            ranges.append((previous[0], max(previous[1], end)))
        return ranges

    def find_unsent_updates(self) -> UpdateRange | None:
        """Return the updates of which a stripe is pending or in this disk's own sum, or None if there is none."""
        stripes = (self.publications.get(each.index, StripePublication()) for each in self.stripes)
        own_id = self.ledger.peer_id if self.ledger.chain else None
        sent_count = min(each.published_count if each.owner_id == own_id else each.sent_count for each in stripes)
        return (sent_count, self.receipts.count) if sent_count < self.receipts.count else None

    def restore_negative_zeros(self, values: Array) -> Array:
        """Return the estimate `values` with the sign that each of its zeros has in the generation's model."""
        if self.negative_zero_bits is None:
            return values
        is_negative = np.unpackbits(np.frombuffer(self.negative_zero_bits, np.uint8), count=len(values)).view(bool)
        return np.where(is_negative & (values == 0), -0.0, values)

    def list_piece_blobs(self) -> dict[tuple[int, int], str]:
        """Return the blob name of each saved piece, by (generation number, piece index)."""
        downloads = [self.download, Download(self.generation, piece_mask=-1) if self.generation else None]
        return {
            (each.generation.number, index): each.generation.get_blob_name(index)
            for each in filter(None, downloads)
            for index in range(each.generation.piece_count)
            if each.piece_mask >> index & 1
        }

    def load_mass(self, blob_name: str, weight: int, load_blob: Callable[[str], Buffer]) -> tuple[Block, ...]:
        """Return the blocks of a `ResumedMass` or a `StagedMass`."""
        if blob_name != MODEL_MASS_NAME:
            return BLOCKS_SERIALIZER.decode(load_blob(blob_name))
        pieces = load_pieces(self.generation, load_blob) if self.generation else ()
        return tuple(CodedBlock(index, to_float(weight), data) for index, data in enumerate(pieces))

    def list_blocks(self) -> tuple[Block, ...]:
        """Return the mass that this disk holds, as views. A committed share counts for nobody until it is credited."""
        holding, weight = self.holding, to_float(self.holding.weight)
        return (
            *(RawBlock(stripe.index, weight, stripe.select(holding.estimate)) for stripe in self.stripes if weight),
            *(RawBlock(index, 1.0, values) for index, values in (*holding.pending.items(), *holding.sums.items())),
            *(RawBlock(index, 1.0, values) for index, values in holding.provisional_mass.items()),
        )

    def find_sum_blocks(self) -> tuple[int, int]:
        """Return the start and end index of the sums in the result of `list_blocks`."""
        start = self.stripe_count * bool(self.holding.weight) + len(self.holding.pending)
        return start, start + len(self.holding.sums)

    def list_share_blocks(self, share: Share) -> tuple[Block, ...]:
        """Return the mass of a share that is in an outbox or about to be credited. The blocks may be views."""
        if isinstance(share, MassShare):
            return (share.block,)
        if isinstance(share, PublishShare):
            return (CodedBlock(share.publish.stripe_index, to_float(share.counted_weight), share.publish.data),)
        if isinstance(share, WeightShare):
            return tuple(
                CodedBlock(stripe.index, to_float(share.weight), share.copies[stripe.index])
                if stripe.index in share.copies
                else RawBlock(stripe.index, to_float(share.weight), stripe.select(self.holding.estimate))
                for stripe in self.stripes
            )
        return ()

    def sum_blocks(self, blocks: Iterable[Block], total: Float64Array | None = None) -> Float64Array:
        """Return the mass of `blocks` as one vector. If `total` is given, add it to that in place."""
        total = np.zeros(self.schema.size) if total is None else total
        for block in blocks:
            stripe, values, scale = read_block(block, self.stripes)
            add_scaled(stripe.select(total), values, scale)
        return total

    def compute_mass(self) -> Float64Array:
        return self.sum_blocks(self.list_blocks())

    def list_blob_names(self) -> set[str]:
        chains = [self.ledger.chain, *(liability.chain for liability in self.ledger.liabilities.values())]
        return {
            *([ADOPTED_BLOB_NAME] if self.has_adopted or self.generation is None else []),
            *self.list_piece_blobs().values(),
            *(mass.blob_name for chain in chains for entry in chain for mass in entry.resumed if mass.blob_name),
            *(outbox.archived.blob_name for outbox in self.outboxes.values() if outbox.archived),
            *(staged.blob_name for staged in self.staged.values()),
            *self.rebases.list_blob_names(),
        }

    def verify(self) -> None:
        """Raise CorruptDataError unless the ledger explains the weight and the estimate is finite."""
        balance, weight = self.ledger.compute_balance(), self.holding.weight
        if balance != weight:
            raise CorruptDataError(f"the ledger's balance is {balance} units of weight, but the peer holds {weight}")
        if not math.isfinite(compute_max_magnitude(self.holding.estimate)):
            raise CorruptDataError("the saved estimate is not finite")


STATE_SERIALIZER: Serializer[PeerState] = Serializer(PeerState)


def create_state(
    swarm_id: str, schema: TensorSchema, model: Array, weight: float, adopt: bool, stripe_count: int | None = None
) -> PeerState:
    """Return the state of a new peer. One that adopts has no weight until it has fetched an estimate."""
    units = to_units(weight)
    initial_weight = 0 if adopt else units
    holding = LocalMass(np.zeros(schema.size, schema.estimate_dtype), initial_weight)
    stripe_count = stripe_count or choose_stripe_count(schema.size)
    state = PeerState(swarm_id, schema, stripe_count, units, holding, Ledger(initial_weight), adopt)
    for stripe in state.stripes:
        holding.rebase(stripe, stripe.select(model), stripe.select(model).astype(np.float64))
    return state


def load_pieces(generation: Generation, load_blob: Callable[[str], Buffer]) -> tuple[Buffer, ...]:
    return tuple(load_blob(generation.get_blob_name(index)) for index in range(generation.piece_count))


def load_shares(outbox: Outbox, load_blob: Callable[[str], Buffer]) -> list[Share]:
    """Return all shares of `outbox`, the archived ones included."""
    archived = SHARES_SERIALIZER.decode(load_blob(outbox.archived.blob_name)) if outbox.archived else []
    return archived + outbox.shares
