"""The snapshot of disk format 2."""

from dataclasses import dataclass, field
from functools import cached_property
from typing import Any

from pushsum.base.contacts import Contact, SavedContacts
from pushsum.base.receipts import Receipts
from pushsum.base.saved_clock import SavedClock
from pushsum.codec.generations import Generation
from pushsum.serialization import Serializer
from pushsum.storage.migrations.format2.holding import Holding
from pushsum.storage.migrations.format2.shares import Inbox, Incarnation, Liability, Outbox, StagedMasses
from pushsum.tensors.schema import TensorSchema
from pushsum.tensors.stripes import Stripe, split_stripes
from pushsum.upgrade.channels import Channel

# The estimate that the peer adopted, as raw values of the estimate's dtype.
ADOPTED_BLOB_NAME = "adopted-estimate"


@dataclass(frozen=True, slots=True)
class Lineage:
    peer_id: int
    first_depth: Any
    # The incarnation, sequence number and start time of each of the peer's last starts.
    entries: tuple[tuple[int, int, int], ...]


@dataclass(frozen=True, slots=True)
class PeerObservation:
    lineage: Lineage
    joined_weight: int
    address: str | None
    seen_at: float
    has_left: bool = False
    successor: Any = None

    @property
    def contact(self) -> Contact:
        return Contact(self.lineage.peer_id, self.lineage.entries[-1][0], self.address)


@dataclass(slots=True)
class Ledger:
    # Zero before an adopting peer has joined, and after a rollback.
    joined_weight: int
    # One entry for each start. The first incarnation is the peer id.
    chain: list[Incarnation] = field(default_factory=list)
    accounts: Any = None
    retired_count: Any = None
    retired_outflow: Any = None
    # By receiver incarnation.
    inboxes: dict[int, Inbox] = field(default_factory=dict)
    # By `Channel.commit_key`, the number of shares that the last incarnation has committed.
    committed_counts: dict[int, int] = field(default_factory=dict)
    observations: dict[int, PeerObservation] = field(default_factory=dict)
    # By the leaver's last incarnation.
    liabilities: dict[int, Liability] = field(default_factory=dict)
    joins: Any = None
    join_holders: Any = None
    rollback_count: int = 0
    inbox_successors: Any = None
    lineage_histories: Any = None
    forked_incarnations: Any = None
    losing_incarnations: Any = None
    # The peer id before the first rollback. Snapshots of releases up to 0.3 lack it.
    former_peer_id: int | None = None

    @property
    def peer_id(self) -> int:
        return self.chain[0].incarnation

    @property
    def head(self) -> Incarnation:
        return self.chain[-1]

    def get_chain(self, liability_key: int | None) -> list[Incarnation]:
        return self.chain if liability_key is None else self.liabilities[liability_key].chain

    def is_forfeited(self, entry: Inbox | Liability) -> bool:
        """Return whether a leaver held `entry` before a fork that it lost, so that the winner answers for it."""
        return any(
            all(each.incarnation != holder for each in self.liabilities[key].chain)
            for key, holder in entry.former_holders.items()
            if key in self.liabilities
        )

    def retire_incarnations(self, count: int) -> None:
        """Stop answering for the first `count` incarnations."""
        retired = {entry.incarnation for entry in self.chain[:count]}
        self.inboxes = {key: each for key, each in self.inboxes.items() if each.holder_incarnation not in retired}
        self.liabilities = {
            key: each for key, each in self.liabilities.items() if each.holder_incarnation not in retired
        }


@dataclass(frozen=True, slots=True)
class CountedMember:
    contact: Contact
    weight: int
    is_sender: Any


@dataclass(frozen=True, slots=True)
class Doubt:
    """The peer `holder_id` may hold one stripe of the updates whose index is above `start`, and at most `end`."""

    holder_id: int
    start: int
    end: int
    sent_at: Any
    has_weight: Any


@dataclass(frozen=True, slots=True)
class StripePublication:
    # The updates up to this index are published, except those in `doubts`.
    published_count: int = 0
    # The later ones up to this index are with the peer `owner_id`.
    sent_count: int = 0
    owner_id: int = 0
    sent_at: Any = None
    doubts: tuple[Doubt, ...] = ()
    forwards: Any = None


@dataclass(frozen=True, slots=True)
class TrainingDistance:
    """How far an estimate has moved in its generation. The sum of the three floats is an L2 path length."""

    published: float = 0.0
    saved: Any = None
    reverted: Any = None
    diluted: Any = None
    uncounted_round: Any = None
    # For the last periods with training, the first swarm round and the id of a peer.
    publishers: tuple[tuple[int, int], ...] = ()
    provisional: float = 0.0
    copied: Any = None
    late: float = 0.0
    late_round: Any = None
    # Whether a peer with rebases enabled has saved an update.
    has_trainer: bool = False


@dataclass(frozen=True, slots=True)
class SavedDistance:
    distance: TrainingDistance = TrainingDistance()
    published_at: Any = None
    concurrent_range: Any = None
    settled: Any = None
    # Positive while the peer has an update that it does not know to be published.
    pending_norm: float = 0.0
    pending_round: Any = None
    returned_at: Any = None


@dataclass(frozen=True, slots=True)
class SavedRebases:
    # Whether the peer moved outdated mass to a newer model. None until the application has chosen.
    is_enabled: bool | None = None
    updates: Any = None
    acknowledged_index: Any = None
    witness_ids: Any = None
    model_blob_name: Any = None
    snapshots: Any = None
    # Whether the application has saved an update while `is_enabled` was None. It then expects exact averages.
    has_plain_updates: bool = False


@dataclass(frozen=True, slots=True)
class StepWeights:
    # In units, or 0 before the first step.
    own_weight: int = 0
    partner_ratio: Any = None


@dataclass(slots=True)
class Download:
    generation: Generation
    piece_mask: int = 0


@dataclass
class State:
    swarm_id: str
    schema: TensorSchema
    stripe_count: int
    # The `weight` argument of the join, which multiplies every update.
    joined_weight: int
    holding: Holding
    ledger: Ledger
    is_joining: bool
    has_adopted: bool = False
    has_left: bool = False
    outboxes: dict[Channel, Outbox] = field(default_factory=dict)
    staged: StagedMasses = field(default_factory=dict)
    counted: tuple[CountedMember, ...] = ()
    recent_partners: Any = None
    receipts: Receipts = field(default_factory=Receipts)
    checkpoint: bytes | None = None
    contacts: SavedContacts = field(default_factory=SavedContacts)
    clock: SavedClock = field(default_factory=SavedClock)
    has_late_mass: Any = None
    heaviest_peer: Any = None
    # None in generation 0. Its pieces are blobs.
    generation: Generation | None = None
    download: Download | None = None
    # By stripe index.
    publications: dict[int, StripePublication] = field(default_factory=dict)
    is_last_update_step: bool = False
    training: SavedDistance = field(default_factory=SavedDistance)
    rebases: SavedRebases = field(default_factory=SavedRebases)
    trailing_estimate: Any = None
    written_off_updates: Any = None
    negative_zero_bits: Any = None
    connected_since: Any = None
    step_weights: StepWeights = field(default_factory=StepWeights)
    recovered_parts: Any = None

    @cached_property
    def stripes(self) -> tuple[Stripe, ...]:
        return split_stripes(self.schema.bounds, self.stripe_count)


SNAPSHOT_SERIALIZER: Serializer[State] = Serializer(State)
