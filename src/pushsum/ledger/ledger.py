"""The scalar records of one disk: its chain of incarnations, its accounts, and what it knows of other peers.

Invariant: joined weight + credits - debits - retired outflow equals the weight that the disk holds.
"""

from dataclasses import dataclass, field, replace
from itertools import dropwhile

from pushsum.base.limits import put_bounded
from pushsum.ledger.lineage import SHARE_INCREMENT, Lineage, LineageEntry, append_lineage
from pushsum.ledger.shares import Contact, Inbox, ShareId

# The number of incarnations that a peer tells others. Those that nobody has checked count only towards the second.
LINEAGE_LENGTH = 8
MAX_LINEAGE_LENGTH = 128
# Limit the entries of `Ledger.lineage_histories` for one peer, and for all.
MAX_HISTORY_LENGTH = 1024
MAX_TOTAL_HISTORY_LENGTH = 32_768
# Limits the memory for rollback evidence. The peers seen least recently are forgotten first.
MAX_OBSERVATION_COUNT = 4096
# A blob name that stands for the mass `weight * model` of the peer's generation. No such blob is saved or sent.
MODEL_MASS_NAME = "generation-model"


@dataclass(slots=True)
class Account:
    """Totals of weight between one incarnation of this peer and one of a counterparty."""

    debited: int = 0
    credited: int = 0
    # The part of `debited` that the counterparty's own incarnation has not acknowledged.
    unacknowledged: int = 0


@dataclass(frozen=True, slots=True)
class PeerObservation:
    """The strongest evidence about another peer."""

    lineage: Lineage
    joined_weight: int
    address: str | None
    # On the local clock.
    seen_at: float
    has_left: bool = False
    successor: Contact | None = None

    @property
    def contact(self) -> Contact:
        return Contact(self.lineage.peer_id, self.lineage.head.incarnation, self.address)


@dataclass(frozen=True, slots=True)
class ResumedMass:
    """Mass that an incarnation took over from those before it, and owes back if it resumed an old disk."""

    # The archive blob with the mass as blocks. Without one, it is taken to be `weight` times the current estimate.
    blob_name: str | None
    weight: int
    # The depth of the incarnation that owned it. It is owed for a fork that is deeper than this.
    source_depth: int
    # -1 for a debt that has been paid, so that a deeper fork does not owe it again.
    sign: int = 1
    # Set if it is one credited share. Without a blob and a weight, that share is empty.
    share_id: ShareId | None = None


@dataclass(slots=True)
class Incarnation:
    incarnation: int
    started_at: int
    sequence: int = 0
    # What was on the disk at the start, and then the shares that it credited for earlier incarnations.
    resumed: list[ResumedMass] = field(default_factory=list)
    # Whether a majority of the peers that it had last mixed with found no fork.
    is_confirmed: bool = False
    # Whether it became active before any peer had checked its lineage.
    is_unchecked: bool = False
    # The `UpdateRange` of which the resumed mass had a stripe that was not uploaded yet, or None.
    unsent_updates: tuple[int, int] | None = None
    # False if it ran a release up to 0.3, which deleted unacknowledged shares after 30 days.
    keeps_shares: bool = False
    # The start and end index of the sums among the blocks of the mass that was on the disk.
    sum_block_range: tuple[int, int] = (0, 0)

    @property
    def is_offline(self) -> bool:
        """Whether it may have run without any peer's seeing its lineage."""
        return not self.is_confirmed and (self.is_unchecked or self.sequence < SHARE_INCREMENT)


@dataclass(frozen=True, slots=True)
class Liability:
    """The chain of a leaver. Its successor pays if it turns out to have resumed an old disk."""

    chain: list[Incarnation]
    holder_incarnation: int = 0
    # On the local clock.
    received_at: float = 0.0
    # As in `Inbox`.
    former_holders: dict[int, int] = field(default_factory=dict)
    # In handover records: how long successors have held it.
    age_s: float = 0.0
    # Whether it is from a suspend, and covers only the shares that are credited for the inboxes that came with it.
    is_partial: bool = False


@dataclass(slots=True)
class Ledger:
    # Zero before an adopting peer has joined, and after a rollback has truncated the chain.
    joined_weight: int
    chain: list[Incarnation] = field(default_factory=list)
    # Keyed by (own incarnation, counterparty incarnation).
    accounts: dict[tuple[int, int], Account] = field(default_factory=dict)
    # The accounts of the first `retired_count` incarnations are compacted into their debits less their credits.
    # Debts paid for leavers are added to that total.
    retired_count: int = 0
    retired_outflow: int = 0
    # By receiver incarnation.
    inboxes: dict[int, Inbox] = field(default_factory=dict)
    # Receiver incarnation -> the number of shares that the running incarnation has committed to it.
    committed_counts: dict[int, int] = field(default_factory=dict)
    observations: dict[int, PeerObservation] = field(default_factory=dict)
    # By the leaver's last incarnation.
    liabilities: dict[int, Liability] = field(default_factory=dict)
    # Join records replicated here. Unlike observations, they are never forgotten.
    joins: dict[int, int] = field(default_factory=dict)
    join_holders: list[int] = field(default_factory=list)
    rollback_count: int = 0
    # Receiver incarnation -> who got its inbox in a leave that did not finish, and the local clock at that time.
    inbox_successors: dict[int, tuple[Contact, float]] = field(default_factory=dict)
    # By peer id, oldest first: lineages that `observations` no longer has. They locate the fork of an old backup.
    lineage_histories: dict[int, list[Lineage]] = field(default_factory=dict)
    # Of any peer, oldest first: the incarnations that precede a known fork, and those on its losing branch.
    # Each maps to the first known incarnation of that branch.
    forked_incarnations: dict[int, int] = field(default_factory=dict)
    losing_incarnations: dict[int, int] = field(default_factory=dict)
    # The peer id before the first rollback.
    former_peer_id: int | None = None

    @property
    def peer_id(self) -> int:
        return self.chain[0].incarnation

    @property
    def joined_peer_id(self) -> int:
        """The peer id under which this disk joined, which all its copies share."""
        return self.former_peer_id or self.peer_id

    @property
    def head(self) -> Incarnation:
        return self.chain[-1]

    def list_audited_incarnations(self) -> tuple[int, ...]:
        """Return the incarnations for which this disk has the complete accounts.

        A branch can lose a fork because it has spent nothing, while a copy of it that has spent wins. The incarnations
        that the two share then belong to that copy.
        """
        *past, head = self.chain
        past = past[self.retired_count :]
        if self.rollback_count:
            past = list(dropwhile(lambda entry: entry.sequence < SHARE_INCREMENT, past))
        return tuple(entry.incarnation for entry in (*past, head))

    def get_chain(self, liability_key: int | None) -> list[Incarnation]:
        return self.chain if liability_key is None else self.liabilities[liability_key].chain

    def find_holder_depths(self, entry: Inbox | Liability) -> dict[int | None, int]:
        """Return, by liability key, the depth of the holder of `entry` in each chain that can have forked after it."""
        holders: list[tuple[int | None, int]] = [(None, entry.holder_incarnation)]
        holders += [(key, holder) for key, holder in entry.former_holders.items() if key in self.liabilities]
        return {
            key: depth
            for key, holder in holders
            for depth, each in enumerate(self.get_chain(key)[:-1])
            if each.incarnation == holder
        }

    def is_forfeited(self, entry: Inbox | Liability) -> bool:
        """Return whether a leaver held `entry` before a fork that it lost, so that the winner answers for it."""
        return any(
            all(each.incarnation != holder for each in self.liabilities[key].chain)
            for key, holder in entry.former_holders.items()
            if key in self.liabilities
        )

    def count_channels(self) -> int:
        """Return the channels from the running incarnation, or those to it if they are more."""
        return max(len(self.committed_counts), len(self.inboxes[self.head.incarnation].cursors))

    def get_account(self, own_incarnation: int, other_incarnation: int) -> Account:
        return self.accounts.setdefault((own_incarnation, other_incarnation), Account())

    def compute_outflow(self, other_incarnation: int) -> int:
        """Return the running incarnation's debits to `other_incarnation`, less its credits from it."""
        account = self.accounts.get((self.head.incarnation, other_incarnation))
        return account.debited - account.credited if account else 0

    def compute_balance(self) -> int:
        inflow = sum(account.credited - account.debited for account in self.accounts.values())
        return self.joined_weight + inflow - self.retired_outflow

    def add_observation(self, observation: PeerObservation) -> None:
        put_bounded(self.observations, observation.lineage.peer_id, observation, MAX_OBSERVATION_COUNT)

    def add_fork(self, common_incarnations: tuple[int, ...], losing_incarnations: tuple[int, ...]) -> None:
        for incarnation in common_incarnations:
            put_bounded(self.forked_incarnations, incarnation, losing_incarnations[0], MAX_OBSERVATION_COUNT)
        for incarnation in losing_incarnations:
            put_bounded(self.losing_incarnations, incarnation, losing_incarnations[0], MAX_OBSERVATION_COUNT)

    def archive_lineage(self, lineage: Lineage) -> None:
        """Add `lineage` to its peer's history. Beyond the limits, forget the oldest entries and histories."""
        histories = self.lineage_histories
        history = histories.pop(lineage.peer_id, [])
        if not history or history[-1].depth <= lineage.depth:
            history = append_lineage([each for each in history if each.first_depth <= lineage.first_depth], lineage)
        elif lineage.first_depth < history[0].first_depth:
            # A leaver has observed the peer for longer.
            history = append_lineage([lineage], history[0]) + history[1:]
        min_depth = history[-1].depth + 1 - MAX_HISTORY_LENGTH
        histories[lineage.peer_id] = [
            each.select_entries(min_depth, MAX_HISTORY_LENGTH) for each in history if each.depth >= min_depth
        ]
        entry_count = sum(len(each.entries) for history in histories.values() for each in history)
        while entry_count > MAX_TOTAL_HISTORY_LENGTH:
            entry_count -= sum(len(each.entries) for each in histories.pop(next(iter(histories))))

    def compact_accounts(self, count: int) -> None:
        """Replace the accounts of the first `count` incarnations by their total."""
        retired = {entry.incarnation for entry in self.chain[:count]}
        for key in [key for key in self.accounts if key[0] in retired]:
            account = self.accounts.pop(key)
            self.retired_outflow += account.debited - account.credited
        self.retired_count = count

    def retire(self, count: int) -> None:
        """Compact the accounts of the first `count` incarnations, and stop answering for them."""
        self.compact_accounts(count)
        retired = {entry.incarnation for entry in self.chain[:count]}
        self.inboxes = {key: each for key, each in self.inboxes.items() if each.holder_incarnation not in retired}
        self.liabilities = {
            key: each for key, each in self.liabilities.items() if each.holder_incarnation not in retired
        }


def build_lineage(chain: list[Incarnation], length: int | None = None) -> Lineage:
    """Return the last `length` entries of `chain`. By default, no offline start pushes an earlier entry out."""
    if length is None:
        tail = chain[-MAX_LINEAGE_LENGTH:]
        checked = [index for index, each in enumerate(tail) if not each.is_offline]
        length = len(tail) - (checked[-LINEAGE_LENGTH] if len(checked) >= LINEAGE_LENGTH else 0)
    recent = chain[-length:]
    entries = tuple(LineageEntry(entry.incarnation, entry.sequence, entry.started_at) for entry in recent)
    return Lineage(chain[0].incarnation, len(chain) - len(recent), entries)


def find_first_offline_start(chain: list[Incarnation]) -> int:
    """Return the depth at which the offline starts at the end of `chain` begin. An undetected restore forks there."""
    depth = len(chain)
    while depth > 1 and chain[depth - 1].is_offline:
        depth -= 1
    return depth


def find_unconfirmed_start(chain: list[Incarnation]) -> int | None:
    """Return the depth at which the last run of unconfirmed starts with weight begins, or None if there is none.

    A restore forks there if it is undetected because most of the old disk's partners were unreachable.
    """
    depths = {
        depth for depth, each in enumerate(chain) if not each.is_confirmed and any(mass.weight for mass in each.resumed)
    }
    return max((depth for depth in depths if depth - 1 not in depths), default=None)


def list_debts(chain: list[Incarnation], fork_depth: int) -> list[ResumedMass]:
    """Return what the incarnations from `fork_depth` on took over from those before it."""
    return [mass for entry in chain[fork_depth:] for mass in entry.resumed if mass.source_depth < fork_depth]


def truncate_chain(chain: list[Incarnation], fork_depth: int) -> list[Incarnation]:
    """Return the chain of the new peer that starts at `fork_depth`, once that fork's debt is paid."""
    # A deeper fork owes all that its first incarnation resumed, which includes this debt.
    paid = [replace(mass, sign=-mass.sign) for mass in list_debts(chain, fork_depth)]
    branch = [replace(entry, resumed=entry.resumed.copy()) for entry in chain[fork_depth:]]
    branch[-1].resumed += paid
    branch[0].resumed = []
    for entry in branch:
        entry.resumed = [replace(mass, source_depth=max(0, mass.source_depth - fork_depth)) for mass in entry.resumed]
    return branch
