"""Values that `Peer`, `Client`, `read_holdings` and audits return."""

from dataclasses import dataclass, field

from pushsum.base.arrays import Tensors


@dataclass(frozen=True, slots=True)
class Estimate:
    """A peer's estimate of the target, in the shapes and dtypes of the joined model."""

    tensors: Tensors
    # The round in which the estimate last mixed.
    round_index: int
    # True if it has mixed since the peer's start and within K rounds, and the peer reaches another or is alone.
    is_current: bool
    generation: int = 0


@dataclass(frozen=True, slots=True)
class Receipt:
    """Proof that an update is on disk. The peer's contribution grew by `scale * delta`.

    `scale`, `is_scale_exact` and `is_final` change as the update spreads, and `get_receipt` has their present values.
    All receipts of one update are equal.
    """

    update_id: str
    # 1 for the peer's first update, 2 for the next, and so on.
    update_index: int
    round_index: int
    # 1.0 unless the update was submitted with `as_step=True`. A step has its expected scale until it is published, then
    # the real one, or 0.0 if it was dropped as stale or for its origin.
    scale: float = field(compare=False)
    digest: str
    # The update counts only until the swarm leaves this generation.
    generation: int = 0
    # False while `scale` is an estimate: until a step is published or dropped, or for good after some faults.
    is_scale_exact: bool = field(default=True, compare=False)
    # Whether the update stays in the average even if this peer's disk is destroyed.
    is_final: bool = field(default=False, compare=False, metadata={"is_serialized": False})


@dataclass(frozen=True, slots=True)
class JoinReceipt:
    """Proof of the join. `adopted_tensors` is what the peer contributed in place of its own model."""

    weight: float
    adopted_tensors: Tensors | None
    # The peer's generation. Above 0, a peer that has not adopted in it contributes that generation's model.
    generation: int = 0


@dataclass(frozen=True, slots=True)
class Holdings:
    """The mass and weight that data directories hold, with the updates that are not yet published."""

    mass: Tensors
    weight: float
    # `weight` exactly, in units of 2**-64.
    weight_units: int


@dataclass(frozen=True, slots=True)
class Status:
    """A peer's state at one instant."""

    peer_id: str
    address: str | None
    # One of "joining", "active", "suspending", "suspended", "dormant", "leaving" and "left".
    phase: str
    round_index: int
    round_period_s: float
    staleness_limit_rounds: int
    is_current: bool
    is_stale: bool
    is_leaf: bool
    parameter_count: int
    joined_weight: float
    # `joined_weight` from the join until the peer leaves, else 0.
    weight: float
    # The mean weight of all joins that it knows of.
    mean_partner_weight: float
    join_copy_count: int
    update_count: int
    # The `update_index` of the last update of which every stripe is published.
    mixed_update_index: int
    rounds_since_mix: float
    # How often this data directory turned out to be an old copy.
    rollback_count: int
    contact_count: int
    connection_count: int
    # Why the last connection was refused (another swarm, schema or protocol version), if one was.
    last_refusal: str | None
    # Event totals since this process opened the peer. A counter that is absent is zero.
    counters: dict[str, int] = field(default_factory=dict)
    # "public" if it can be dialed, "punchable" if hole punching works, and "outbound" otherwise.
    reachability: str = "outbound"
    # Its connections that go through a relay, and other peers' connections that it relays.
    relayed_connection_count: int = 0
    relay_count: int = 0
    # Equal on all connected peers, however late they joined. It never decreases.
    swarm_round_index: int = 0
    # The peers that are known to have joined and have not left, online or not, this one included.
    member_count: int = 0
    # The stripes whose account it owns at this instant.
    owned_stripe_count: int = 0
    generation: int = 0
    # A later generation whose model the peer is downloading.
    pending_generation: int | None = None
    # 0 stands for the unsigned settings in credentials from version 0.1.
    settings_version: int = 0
    # The budget allows no updates for now, or ever again, restarts included. The phase is "suspending", then "dormant".
    is_throttled: bool = False
    is_budget_spent: bool = False
    # None where there is no such limit.
    budget_remaining_s: float | None = None
    budget_remaining_network_bytes: int | None = None
    budget_remaining_disk_bytes: int | None = None
    protocol_version: int = 0
    # The highest protocol version of the incompatible peers that it has met in the last 64 rounds, or None.
    incompatible_version: int | None = None
    # Addresses that it does not dial, because an incompatible peer answered there.
    incompatible_contact_count: int = 0
    # Equal to `mixed_update_index`.
    settled_update_index: int = 0
    # Why its own certificate is revoked or has expired, or None.
    credentials_error: str | None = None
    # An update is pending until enough peers offer one for a masked batch.
    is_waiting_for_batch: bool = False
    # The peers that have ever saved a step and have not left.
    trainer_count: int = 0
    # Whether the estimate has a published step of this generation. From then on, no joined model counts.
    has_trained: bool = False
    budget_remaining_download_bytes: int | None = None
    # While the next step need not wait for an unpublished one, the last update for which it need not. Otherwise 0.
    # That step is lent to a batch of slow trainers, or is published in some stripes and lacks a full batch in others.
    # Under `small_batch_policy="hold"`, it may also be a plain update.
    lent_update_index: int = 0
    # How often, over all stripes, a model that was trained from another initial model has replaced the estimate.
    origin_change_count: int = 0
    # The limits in its certificate: the greatest joined weight and step weight, and whether it may submit only steps.
    max_weight: float | None = None
    is_steps_only: bool = False


@dataclass(frozen=True, slots=True)
class AuditReport:
    """The weight ledger of a set of disks. Sums are exact; each is rounded to float only for this report."""

    peer_count: int
    joined_weight: float
    # What the audited peers that have not left say of themselves.
    live_weight: float
    # Derived from the audited disks' records of everyone else, never as joined minus live.
    departed_weight: float
    # What the estimates are divided by, read from the accounts instead of the joins. It lacks unpublished joins.
    averaged_weight: float
    # |joined - live - departed|
    weight_error: float
    mismatches: tuple[str, ...]
    # Addresses or directories that could not be read.
    unreachable: tuple[str, ...]
    # True if a missing peer may have been heard from within `departure_timeout_s`, or some weight has no known join.
    is_provisional: bool

    @property
    def is_balanced(self) -> bool:
        return self.weight_error == 0 and not self.mismatches
