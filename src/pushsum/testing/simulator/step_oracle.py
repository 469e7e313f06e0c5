"""Follows each training step from its announcement through its blocks and merges, to estimates and to its receipt.

It sees each step block when a peer first applies it, and the markers before and after. `step_branches.py` checks those.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Sequence
from dataclasses import dataclass, field

import numpy as np

from pushsum.accounts.branches import Progress
from pushsum.accounts.origins import are_compatible
from pushsum.accounts.records import BranchInstalled, StepBlockApplied
from pushsum.base.arrays import Array, Float64Array
from pushsum.base.weights import to_float
from pushsum.core.share_core import ShareCore
from pushsum.core.state import ReplicaChanged, ShareRecord, ShareState, apply_record
from pushsum.results import Receipt
from pushsum.tensors.stripes import Stripe
from pushsum.testing.simulator.announcements import Announcement, FaultTimes
from pushsum.testing.simulator.history import Client, History, Update
from pushsum.testing.simulator.marked_workload import Markers
from pushsum.testing.simulator.scheduler import Scheduler
from pushsum.testing.simulator.step_branches import (
    ABSOLUTE_TOLERANCE,
    RELATIVE_TOLERANCE,
    BranchModel,
    Step,
    StripeModel,
)
from pushsum.testing.simulator.violations import require

# The chain id and the height of each branch.
_Heads = frozenset[tuple[int, int]]
# Ages are counted in whole rounds, and a peer that has caught up may lack the blocks of this many.
_STALENESS_SLACK_ROUNDS = 4
_CLOCK_TOLERANCE_S = 1e-6


class _Generation:
    def __init__(self, stripe_count: int, counts: Counter[str]) -> None:
        # By marker index, and by client and update id.
        self.steps: dict[int, Step] = {}
        self.steps_by_id: dict[tuple[Client, str], Step] = {}
        self.stripes = [StripeModel(index, self.steps, counts) for index in range(stripe_count)]
        self.branches: list[dict[_Heads, BranchModel]] = [{} for _ in range(stripe_count)]
        self.announcements: list[Announcement] = []
        # The steps that must count in no stripe.
        self.stale_steps = 0


@dataclass(eq=False, slots=True)
class _Author:
    """What the oracle has seen of one disk."""

    # That of its next step.
    announcement: Announcement | None = None
    # The ids of its steps that have no exact scale yet.
    open_ids: list[str] = field(default_factory=list)
    # The generation number and the time of each step since whose save it has received nothing, and so uploaded nothing.
    isolated_steps: dict[Step, tuple[int, float]] = field(default_factory=dict)
    # At the last check, the models of its stripes and their joined weights.
    branches: Sequence[BranchModel] = ()
    joined_weights: Sequence[float] = ()


class StepOracle:
    def __init__(self, stripes: Sequence[Stripe], markers: Markers, faults: FaultTimes, scheduler: Scheduler) -> None:
        self.counts: Counter[str] = Counter()
        self.faults = faults
        self._stripes, self._markers, self._scheduler = stripes, markers, scheduler
        self._generations: dict[int, _Generation] = defaultdict(lambda: _Generation(len(stripes), self.counts))
        self._authors: dict[History, _Author] = defaultdict(_Author)
        self._copied_clients: set[Client] = set()
        self._running: set[History] = set()
        self._untrained = BranchModel(np.zeros(markers.count))

    def apply_record(self, state: ShareState, record: ShareRecord) -> None:
        """Apply `record` to `state`, as a running peer does, and follow the branch that it creates."""
        inner = record.record if isinstance(record, ReplicaChanged) else None
        if not isinstance(inner, StepBlockApplied | BranchInstalled):
            apply_record(state, record)
            return
        index, number = inner.stripe_index, state.replica.generation_number
        previous, generation = state.replica.progress[index], self._generations[number]
        apply_record(state, record)
        head = inner.header.head if isinstance(inner, BranchInstalled) else inner.block.head
        if (key := frozenset({(head.chain_id, head.height)})) in generation.branches[index]:
            return
        markers = self._read_markers(index, state.replica.progress[index].branches[head.chain_id].values)
        if isinstance(inner, BranchInstalled):
            require(not inner.header.manifest, "exactly once", f"no peer has written the branch with the head {head}")
            generation.branches[index][key] = BranchModel(markers)
            return
        parents, now = Progress({each: previous.branches[each] for each in inner.block.parents}), self._scheduler.now

        def list_delivered(base: int) -> list[Announcement]:
            candidates = (each for each in generation.announcements if each.bases[index] == base)
            return [each for each in candidates if self.faults.is_delivered(each, now)]

        parent = self._find_branch(number, index, parents)
        changes = markers - self._read_markers(index, previous.find_parent(inner.block).values)
        branch = generation.stripes[index].add_block(parent, changes, inner.block.divisor, now, list_delivered)
        generation.branches[index][key] = branch
        self._scheduler.log_event(
            "oracle",
            "stripe",
            index,
            head,
            generation.stripes[index].format_names(branch.steps & ~parent.steps),
            f"divisor={inner.block.divisor}",
        )

    def record_announcement(self, history: History, core: ShareCore, weight: float) -> None:
        """Call it with a current estimate, at most once for each step. A `weight` of 0 withdraws the last one."""
        author, now, number = self._authors[history], self._scheduler.now, core.state.generation_number
        self._withdraw_announcement(author)
        if weight:
            bases = tuple(each.steps for each in self._list_branches(core))
            ends_at = now + core.settings.staleness_limit_rounds * core.settings.round_period_s
            author.announcement = Announcement(history.client, weight, number, bases, now, ends_at)
            self._generations[number].announcements.append(author.announcement)

    def record_step(self, history: History, core: ShareCore, update: Update) -> None:
        """Call it before the peer gets `update`, since it may publish that at once."""
        author, generation = self._authors[history], self._generations[number := core.state.generation_number]
        if update.step_weight is None or update.update_id in history.receipts:
            return
        name, marker_index = f"{history.name} {update.update_id}", self._markers.find_index(update.delta)
        known_blocks = tuple(each.blocks for each in self._list_branches(core))
        step = Step(name, marker_index, core.state.replica.peer_id, update.step_weight, None, known_blocks)
        step.announcement = author.announcement
        generation.steps[marker_index] = generation.steps_by_id[history.client, update.update_id] = step
        author.isolated_steps[step] = number, self._scheduler.now

    def record_saved_step(self, history: History, update: Update) -> None:
        """The peer has accepted the `update` of `record_step`."""
        if update.step_weight is not None and update.update_id not in history.receipts:
            self._authors[history].announcement = None
            self._authors[history].open_ids.append(update.update_id)

    def record_copy(self, history: History) -> None:
        """A copy of that disk may upload its steps."""
        self._copied_clients.add(history.client)
        self.record_unknown_ages(history)

    def record_unknown_ages(self, history: History) -> None:
        self._authors[history].isolated_steps.clear()

    def record_stop(self, history: History) -> None:
        """The run has ended. An application in another process may still save the step that it has announced."""
        self._running.discard(history)

    def record_arrival(self, history: History, core: ShareCore, age_s: float) -> None:
        """The peer's last message arrived `age_s` ago. Find its steps that were stale by then, for all other peers."""
        self._running.add(history)
        author, arrived_at, settings = self._authors[history], self._scheduler.now - age_s, core.settings
        for step, (number, saved_at) in list(author.isolated_steps.items()):
            if arrived_at < saved_at - _CLOCK_TOLERANCE_S:
                continue
            del author.isolated_steps[step]
            limit_rounds = settings.staleness_limit_rounds + _STALENESS_SLACK_ROUNDS
            if arrived_at - saved_at <= limit_rounds * settings.round_period_s or step.applied_weight is not None:
                continue
            others = self._running - {history}
            min_count = min((self._count_later_blocks(each, step, number) for each in others), default=0)
            if min_count > limit_rounds:
                self._generations[number].stale_steps |= step.bit
                self.counts["stale_steps_checked"] += 1

    def check_peer(self, history: History, core: ShareCore, now: float) -> None:
        """Check the peer's estimate if its branches have changed, and the receipts that have become exact."""
        author, branches, replica = self._authors[history], self._list_branches(core), core.state.replica
        generation = self._generations[core.state.generation_number]
        if branches != author.branches:
            values = core.schema.flatten(core.get_estimate(now).tensors)
            for stripe, branch, model in zip(self._stripes, branches, generation.stripes, strict=True):
                observed, source = self._read_markers(stripe.index, stripe.select(values)), f"stripe {stripe.index}"
                if branch is not self._untrained:
                    model.check_markers(branch.coefficients, observed, "step estimate", f"{source} of {history.name}")
        weights = [to_float(max(replica.get_weight_units(each.index), replica.weight_units)) for each in self._stripes]
        weight_ranges = [sorted(each) for each in zip(weights, author.joined_weights or weights, strict=True)]
        author.branches, author.joined_weights = branches, weights
        for update_id in list(author.open_ids):
            receipt, step = core.get_receipt(update_id), generation.steps_by_id.get((history.client, update_id))
            if receipt is None or step is None or receipt.is_scale_exact:
                author.open_ids.remove(update_id)
                if receipt is not None and step is not None:
                    self._check_scale(history, generation, step, receipt, weight_ranges)

    def check_handover(self, history: History, core: ShareCore) -> None:
        self.faults.record_handover(self._scheduler.now)
        if core.phase == "left":
            self.check_steps_finished(history, core)

    def check_steps_finished(self, history: History, core: ShareCore) -> None:
        """Check that the peer, which has converged or left, has each of its steps in all stripes or in none."""
        generation, branches = self._generations[core.state.generation_number], self._list_branches(core)
        for update_id in history.receipts:
            if (step := generation.steps_by_id.get((history.client, update_id))) is None:
                continue
            indexes = [index for index, each in enumerate(branches) if each.steps & step.bit]
            if 0 < len(indexes) < len(branches):
                receipt = core.get_receipt(update_id)
                if history.client in self._copied_clients and receipt is not None and not receipt.is_scale_exact:
                    self.counts["limit_step_of_copied_disk_in_some_stripes"] += 1
                else:
                    require(False, "step stripes", f"{step.name} counts only in the stripes {indexes}")
            details = f"{step.name} was stale before its first upload, and counts in the stripes {indexes}"
            require(not (indexes and step.bit & generation.stale_steps), "step staleness", details)
        self.counts["inexact_step_scales"] += len(self._authors[history].open_ids)
        self._authors[history].open_ids.clear()

    def _check_scale(
        self, history: History, generation: _Generation, step: Step, receipt: Receipt, weight_ranges: list[list[float]]
    ) -> None:
        """A scale is the step's coefficient in its own blocks, times the joined weight over the author's."""
        bounds, branches = np.zeros(2), self._authors[history].branches
        if not receipt.scale or any(each.discarded & step.bit for each in branches):
            # A converged estimate shows whether it counts.
            return
        for stripe, branch, model in zip(self._stripes, branches, generation.stripes, strict=True):
            found = [each.coefficients[step] for each in model.list_blocks(branch.blocks) if step in each.coefficients]
            # The blocks of two branches can have the same step.
            extremes = np.array([min(found, default=0.0), max(found, default=0.0)])
            tolerances = (RELATIVE_TOLERANCE * extremes + ABSOLUTE_TOLERANCE) * (-1, 1)
            bounds += (extremes + tolerances) * weight_ranges[stripe.index] * stripe.size
        lower, upper = bounds / (history.client.weight * sum(each.size for each in self._stripes))
        details = f"{step.name} has the exact scale {receipt.scale:.6g}, expected {lower:.6g} to {upper:.6g}"
        require(lower <= receipt.scale <= upper, "step receipt", details)
        self.counts["step_scales_checked"] += 1

    def _count_later_blocks(self, history: History, step: Step, generation_number: int) -> int:
        """Return how many blocks each stripe of `history` has at least that the author of `step` lacked."""
        generation, branches = self._generations[generation_number], self._authors[history].branches
        if not all(each in known.values() for each, known in zip(branches, generation.branches, strict=False)):
            return 0
        pairs = zip(branches, step.known_blocks, strict=False)
        return min(((each.blocks & ~known).bit_count() for each, known in pairs), default=0)

    def _withdraw_announcement(self, author: _Author) -> None:
        if author.announcement is not None:
            author.announcement.ends_at, author.announcement = -math.inf, None

    def _list_branches(self, core: ShareCore) -> list[BranchModel]:
        number = core.state.generation_number
        return [self._find_branch(number, index, each) for index, each in enumerate(core.state.replica.progress)]

    def _find_branch(self, generation_number: int, stripe_index: int, progress: Progress) -> BranchModel:
        """Return the model of the merge of all branches of `progress`."""
        if not progress.branches:
            return self._untrained
        generation = self._generations[generation_number]
        known, key = generation.branches[stripe_index], frozenset(progress.heads.items())
        if key not in known and progress.merged is not None:
            parents = [known[frozenset({each})] for each in sorted(key)]
            origins = [each.header.origin for each in progress.branches.values()]
            is_compatible = all(are_compatible(first, second) for first in origins for second in origins)
            observed = self._read_markers(stripe_index, progress.merged.values)
            known[key] = generation.stripes[stripe_index].merge_branches(parents, observed, is_compatible)
        return known[key]

    def _read_markers(self, stripe_index: int, values: Array) -> Float64Array:
        return values[self._markers.indexes[stripe_index][: self._markers.count]].astype(np.float64)
