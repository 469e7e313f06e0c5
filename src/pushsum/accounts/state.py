"""What the averaging protocol saves. It changes only through `records.apply_record`.

In each stripe, the estimate is the model plus the average of all updates. The model is the progress once the swarm has
trained, and until then the generation's model plus the average of the joined models.
"""

from collections.abc import Mapping
from dataclasses import dataclass, field
from functools import cached_property

import numpy as np
from numpy.typing import DTypeLike

from pushsum.accounts.account import Account, AccountSet
from pushsum.accounts.author_log import AuthorLog
from pushsum.accounts.branches import Progress
from pushsum.accounts.cohorts import AnnouncedStep
from pushsum.accounts.forks import ForkPoint
from pushsum.accounts.joins import Join, JoinId, JoinMap, JoinTotals
from pushsum.accounts.layout import split_model
from pushsum.accounts.remainder_shares import OpenShare
from pushsum.accounts.step_log import StepLog
from pushsum.accounts.sums import Heights, Sum, add_masses, create_zero_mass
from pushsum.base.arrays import Array, Float64Array
from pushsum.base.weights import to_float
from pushsum.errors import CorruptDataError
from pushsum.tensors.arithmetic import convert_to_estimate, scale_and_add
from pushsum.tensors.schema import TensorSchema
from pushsum.tensors.stripes import Stripe

_MAX_FORMER_ID_COUNT = 256


@dataclass(frozen=True, slots=True)
class WitnessWait:
    """Began when a restarted peer met a witness that did not confirm it. See `replication/witnesses.py`."""

    # In local time.
    started_at: float
    # The youngest account that the peer had at the start of that run.
    last_account_id: int


@dataclass(frozen=True, slots=True)
class PossibleMove:
    """This directory is a copy of one that had stopped cleanly. See `engine/moves.py`."""

    former_id: int
    # The account that its entries doubt. It does not exist until the move is confirmed.
    account_id: int
    # By stripe index, the accounts of `former_id`.
    heights: tuple[Heights, ...]
    # The peer ids of the other members at that time.
    witness_ids: tuple[int, ...]


@dataclass(eq=False)
class ReplicaState:
    schema: TensorSchema
    # The author of new entries, and the owner of accounts. A copy of the disk replaces it.
    peer_id: int
    # The first `peer_id`. All copies of a disk share it, and so have one weight.
    join_id: JoinId
    weight_units: int
    # One for each stripe.
    accounts: list[AccountSet] = field(default_factory=list)
    logs: list[AuthorLog] = field(default_factory=list)
    progress: list[Progress] = field(default_factory=list)
    step_logs: list[StepLog] = field(default_factory=list)
    # Change it only through `merge_joins`.
    joins: JoinMap = field(default_factory=JoinMap)
    has_joined: bool = False
    # Whether an account or a branch has labels of `peer_id` that this disk has not issued.
    is_forked: bool = False
    generation_number: int = 0
    # The generation's flat model. It is empty in generation 0, which starts from zeros.
    base: Array = field(default_factory=create_zero_mass)
    witness_wait: WitnessWait | None = None
    # Whether another peer may have this peer's join. Until then, the join can move to a later generation.
    is_join_shared: bool = True
    move: PossibleMove | None = None
    # Both by stripe index, and the rivals by their last block id. See `forks.py`.
    fork_points: dict[int, tuple[ForkPoint, ...]] = field(default_factory=dict)
    rivals: dict[int, dict[int, Account]] = field(default_factory=dict)
    # By stripe index, the fork points of the last leaver that had any.
    inherited_points: dict[int, tuple[ForkPoint, ...]] = field(default_factory=dict)
    announced_step: AnnouncedStep | None = None
    # By share id, and the ids of the last shares that this peer has added to its remainder.
    open_shares: dict[int, OpenShare] = field(default_factory=dict)
    received_share_ids: tuple[int, ...] = ()
    # Whether the join was an entry of `join_id` when `peer_id` was replaced. That of a migrated directory is not.
    has_join_entry: bool = False
    # By peer id, the joins of the last ids that `Join.peer_id` no longer has. Contacts may still have those ids.
    former_join_ids: dict[int, JoinId] = field(default_factory=dict)

    @cached_property
    def stripes(self) -> tuple[Stripe, ...]:
        return split_model(self.schema)

    @cached_property
    def join_totals(self) -> JoinTotals:
        totals = JoinTotals()
        totals.count_joins(self.joins, 1)
        return totals

    def merge_joins(self, joins: Mapping[JoinId, Join]) -> None:
        totals, newer = self.join_totals, JoinMap.from_mapping(joins)
        totals.count_joins(previous := self.joins.select_ids(newer.ids), -1)
        totals.count_joins(newer, 1)
        if replaced := previous.find_replaced_peer_ids(newer):
            self.former_join_ids = dict(list((self.former_join_ids | replaced).items())[-_MAX_FORMER_ID_COUNT:])
        self.joins = self.joins.replace_rows(newer)

    def start_generation(self, number: int, schema: TensorSchema, base: Array) -> None:
        """Drop all mass, and keep only the joins."""
        self.generation_number, self.schema, self.base, self.move = number, schema, base, None
        self.stripes, self.fork_points, self.rivals, self.inherited_points = split_model(schema), {}, {}, {}
        count, self.open_shares = len(self.stripes), {}
        self.accounts, self.logs = [AccountSet()] * count, [AuthorLog()] * count
        self.progress, self.step_logs = [Progress({})] * count, [StepLog()] * count

    def get_carried_weight_units(self, stripe_index: int) -> int:
        """Return the weight of earlier generations' joins. The accounts have it too, for a peer that lacks the map."""
        heads = (account.head for account in self.accounts[stripe_index].by_id.values())
        own_units = self.join_totals.sum_earlier_weight(self.generation_number)
        return max([own_units, *(head.carried_weight_units for head in heads)])

    def get_weight_units(self, stripe_index: int) -> int:
        """Return the stripe's divisor."""
        return max(0, self.accounts[stripe_index].total.weight_units + self.get_carried_weight_units(stripe_index))

    def has_member_count(self, min_count: int) -> bool:
        """Return whether the swarm has `min_count` members. While the map of joins lacks weight, all authors count."""
        if self.join_totals.member_count >= min_count:
            return True
        # A returning peer uploads in each stripe as soon as that one has caught up.
        index = max(range(len(self.stripes)), key=self.get_weight_units)
        if self.get_weight_units(index) <= self.join_totals.weight_units_by_generation.total():
            return False
        manifests = self.accounts[index].total.manifest, self.progress[index].manifest
        return any(len(each.list_author_ids()) >= min_count for each in manifests)

    def compute_joined_digest(self) -> int:
        """Return a digest of the peer's joined model, as far as the logs have it unrounded."""
        return sum(entry.model_digest for log in self.logs for entry in log.entries) % 2**63

    def compute_model(self, stripe_index: int, total: Sum) -> Array:
        """Return the stripe's estimate without the updates, if `total` is all that counts. Empty stands for zeros."""
        if (branch := self.progress[stripe_index].merged) is not None:
            return branch.values
        base, mass, shared = self.stripes[stripe_index].select(self.base), total.model_mass, total.shared_model
        if shared and shared.weight_units == total.header.weight_units and not (len(mass) or len(base)):
            return shared.values
        mass = add_masses(mass, shared.compute_mass()) if shared else mass
        return add_masses(base, self.divide_mass(stripe_index, total, mass))

    def find_provisional_total(self, stripe_index: int) -> Sum | None:
        """Return this peer's join, if it stands in for the accounts because no join counts yet."""
        if self.get_weight_units(stripe_index) or self.progress[stripe_index].branches:
            return None
        joins = (entry for entry in self.logs[stripe_index].entries if entry.weight_units)
        return next((entry.decode_sum(self.stripes[stripe_index].bounds) for entry in joins), None)

    def compute_origin(self, stripe_index: int, total: Sum | None = None) -> Array:
        """Return the values with which the stripe's first branch would start, by default from the accounts."""
        model = self.compute_model(stripe_index, total or self.accounts[stripe_index].compute_total())
        return convert_to_estimate(model, self.stripes[stripe_index].size, self.schema.estimate_dtype)

    def compute_average(self, stripe_index: int, total: Sum | None = None, dtype: DTypeLike = np.float64) -> Array:
        """Return the stripe's estimate if `total` is all that counts, by default that of the accounts.

        It has `dtype` if any update counts, and otherwise that of the model.
        """
        total = total or self.accounts[stripe_index].compute_narrow_total()
        model, weight = self.compute_model(stripe_index, total), self._find_update_divisor(stripe_index, total)
        return scale_and_add(total.mass, np.divide, weight, model, dtype) if weight and len(total.mass) else model

    def divide_updates(self, stripe_index: int, total: Sum) -> Float64Array:
        """Return the average of the updates in `total`."""
        return _divide_mass(total.mass, self._find_update_divisor(stripe_index, total))

    def divide_mass(self, stripe_index: int, total: Sum, mass: Array) -> Float64Array:
        weight_units = total.header.weight_units + self.get_carried_weight_units(stripe_index)
        return _divide_mass(mass, to_float(max(0, weight_units)))

    def _find_update_divisor(self, stripe_index: int, total: Sum) -> float:
        """Return the weight of the updates in `total`, or 0. It keeps the authors whose joins have dropped out."""
        header = total.header
        if (weight_units := header.weight_units + self.get_carried_weight_units(stripe_index)) <= 0:
            return 0.0
        return to_float(max(weight_units + header.compute_missing_weight(), header.author_weight_units))

    def verify(self) -> None:
        """Raise CorruptDataError unless every mass is finite and has the size of its stripe."""
        lists = self.accounts, self.logs, self.progress, self.step_logs
        if any(len(each) != len(self.stripes) for each in lists) or len(self.base) not in (0, self.schema.size):
            raise CorruptDataError(f"the state does not have {len(self.stripes)} stripes of {self.schema.size} values")
        for index, stripe in enumerate(self.stripes):
            masses = [stripe.select(self.base), self.logs[index].stored_mass, self.logs[index].first_update]
            masses += [self.step_logs[index].remainder, self.step_logs[index].lent_rows]
            masses += [mass for account in self.accounts[index].by_id.values() for mass in account.list_masses()]
            masses += [branch.values for branch in self.progress[index].branches.values()]
            if any(len(mass) not in (0, stripe.size) or not np.isfinite(mass).all() for mass in masses):
                raise CorruptDataError(f"a mass of stripe {index} is not {stripe.size} finite values")


def _divide_mass(mass: Array, weight: float) -> Float64Array:
    return scale_and_add(mass, np.divide, weight, create_zero_mass()) if weight else create_zero_mass()


def create_state(schema: TensorSchema, peer_id: int, weight_units: int) -> ReplicaState:
    state = ReplicaState(schema, peer_id, JoinId(peer_id), weight_units)
    state.start_generation(0, schema, create_zero_mass())
    return state
