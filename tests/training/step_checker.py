"""Recomputes the trained model from the steps that applications have submitted and from the headers of step blocks.

It uses no mass that a peer has sent or saved, and none of the engine's arithmetic.
"""

from collections import defaultdict
from dataclasses import dataclass, field
from functools import reduce

import numpy as np
import pytest

from pushsum.accounts.manifest import Manifest
from pushsum.accounts.parts import decode_parts, find_author_parts
from pushsum.accounts.records import BranchInstalled, StepBlockApplied, StepDropped, StepSaved
from pushsum.accounts.sums import Lane
from pushsum.aggregation.batch import BatchTask
from pushsum.base.weights import to_float
from pushsum.core.share_core import ShareCore
from pushsum.core.writer import RecordWriter

# Rounding changes a step by up to this fraction of its RMS.
ROUNDING_TOLERANCE = 2e-3
# The relative error of a step's coefficient. Pairs settle a step once they have nearly all of it.
COEFFICIENT_TOLERANCES = {"auto": 1e-6, "pairs": 2.0**-8}


@dataclass(frozen=True, eq=False)
class Step:
    delta: np.ndarray
    weight: float


@dataclass(frozen=True)
class Branch:
    # The model from which the swarm has trained.
    origin: np.ndarray
    coefficients: dict = field(default_factory=dict)
    # The weight and the author count of each block that it has, by (chain_id, height).
    blocks: dict = field(default_factory=dict)
    # How much of each step it has at least. Only pairs publish a step in parts.
    fractions: dict = field(default_factory=dict)
    manifest: Manifest = field(default_factory=Manifest)
    chain_id: int = 0

    @property
    def rank(self):
        return len({chain_id for chain_id, _ in self.blocks}), len(self.blocks), self.chain_id


def weigh_lead(branch, other):
    """Return the weight of the blocks that `other` lacks, times the fraction of their steps that it lacks too."""
    blocks = {head: each for head, each in branch.blocks.items() if head not in other.blocks}
    chain_ids = {chain_id for (chain_id, _), (_, author_count) in blocks.items() if author_count}
    block_count, lacked_count = sum(chain_id in chain_ids for chain_id, _ in blocks), 0
    for author_id in branch.manifest.list_author_ids():
        ranges, parts = branch.manifest.list_ranges(author_id), find_author_parts(branch.manifest.parts, author_id)
        count = sum(stop - start - other.manifest.count_labels(author_id, start, stop) for start, stop in ranges)
        lacked_count += min(block_count, count + sum(bool(other.manifest.list_missing_parts(each)) for each in parts))
    step_count = sum(author_count for _, author_count in blocks.values())
    return sum(weight for weight, _ in blocks.values()) * min(1, lacked_count / max(1, step_count))


def merge_branches(first, second):
    """Return the average, weighted by the steps that each branch has and the other lacks."""
    first_weight, second_weight = weigh_lead(first, second), weigh_lead(second, first)
    fraction = second_weight / total if (total := first_weight + second_weight) else float(second.rank > first.rank)
    coefficients = {
        step: (1 - fraction) * first.coefficients.get(step, 0) + fraction * second.coefficients.get(step, 0)
        for step in first.coefficients | second.coefficients
    }
    origin = (1 - fraction) * first.origin + fraction * second.origin
    fractions = {step: max(first.fractions.get(step, 0), second.fractions.get(step, 0)) for step in coefficients}
    blocks, manifest = first.blocks | second.blocks, first.manifest | second.manifest
    return Branch(origin, coefficients, blocks, fractions, manifest, (second if fraction > 0.5 else first).chain_id)


class StripeChecker:
    def __init__(self, layout, tolerance, get_round):
        self._get_round = get_round
        # By step, the round and the number of blocks when it was saved. For each drop, how much both have grown since.
        self._saved_at, self.drop_ages = {}, []
        self._tolerance = tolerance
        self.layout = layout
        self.branches = {}
        self.dropped_steps = set()
        # The steps that their authors may still publish, or have published, by author id and label.
        self._steps = defaultdict(dict)

    def record_step(self, step, entry, state):
        """Also forget the author's steps that a crash has lost before they were acknowledged."""
        steps, labels = self._steps[entry.author_id], {each.stop for each in state.step_logs[self.layout.index].entries}
        published_stop = state.progress[self.layout.index].manifest.get_stop(entry.author_id)
        for label in [each for each in steps if each > published_stop and each not in labels]:
            del steps[label]
        steps[entry.stop] = step
        self._saved_at[step] = self._get_round(), len(self.branches)

    def record_drop(self, entry):
        self.dropped_steps.add(step := self._steps[entry.author_id].pop(entry.stop, None))
        if step is not None:
            saved_round, block_count = self._saved_at[step]
            if not (entry.has_other_origin or entry.published_fraction):
                self.drop_ages.append((self._get_round() - saved_round, len(self.branches) - block_count))

    def record_block(self, block):
        parent, weights, rows = self.merge_heads(block.parents), {}, Manifest(block.manifest.data)
        coefficients, fractions = dict(parent.coefficients), dict(parent.fractions)
        portions = [(author_id, rows, 1.0) for author_id in rows.list_author_ids()]
        for part in decode_parts(block.manifest.parts):
            portions.append((part.author_id, Manifest.from_range(*part[:3]), part.fraction))
        for author_id, labels, fraction in portions:
            saved = self._steps[author_id].items()
            steps = [step for label, step in saved if labels.count_labels(author_id, label - 1, label)]
            assert steps, f"a block has a step of author {author_id:x} that was never saved, or reported as dropped"
            weights[author_id] = max(step.weight for step in steps)
            for step in steps:
                coefficients[step] = coefficients.get(step, 0) + fraction * step.weight / block.divisor
                fractions[step] = fractions.get(step, 0) + fraction
                assert fractions[step] <= 1 + 1e-9, "a block repeats a step"
        weight = sum(weights.values())
        assert to_float(block.weight_units) == pytest.approx(weight)
        assert block.divisor >= weight * (1 - 1e-9), f"the divisor {block.divisor} magnifies a step weight of {weight}"
        head = block.head.chain_id, block.head.height
        assert head not in self.branches, f"two blocks have the head {head}"
        blocks, manifest = parent.blocks | {head: (weight, len(weights))}, parent.manifest | block.manifest
        self.branches[head] = Branch(parent.origin, coefficients, blocks, fractions, manifest, head[0])

    def merge_heads(self, heads):
        branches, redundant = sorted(map(self.branches.get, heads.items()), key=lambda each: each.rank), []
        for branch in branches[:] if len(branches) > 2 else ():
            others = [each for each in branches if each is not branch]
            if others and not weigh_lead(branch, reduce(merge_branches, others)):
                branches, redundant = others, [*redundant, branch]
        return reduce(merge_branches, sorted(branches, key=lambda each: each.chain_id) + redundant)

    def check_values(self, heads, values):
        branch = self.merge_heads(heads)
        terms = [coefficient * self.layout.select(step.delta) for step, coefficient in branch.coefficients.items()]
        rounding_error = ROUNDING_TOLERANCE * np.sqrt(sum(np.mean(each**2) for each in terms))
        errors = np.abs(self.layout.select(values) - branch.origin - sum(terms))
        excess = errors - 1e-9 - rounding_error - self._tolerance * sum(map(np.abs, terms))
        assert excess.max() <= 0, f"stripe {self.layout.index} is {errors[excess.argmax()]:.3g} from its steps"


class StepChecker:
    """Observes every peer that runs in this process, which must all be of one swarm and generation."""

    def __init__(self, monkeypatch, mixing):
        self.tolerance = COEFFICIENT_TOLERANCES[mixing]
        self.stripes = {}
        self.get_round = lambda: 0.0
        # The steps that each device has acknowledged.
        self._acknowledged_steps = defaultdict(list)
        # The number of authors in each sum of steps that an aggregator has seen.
        self.batch_sizes = []
        self._submitted_step = None
        submit_update, write_record, finish_batch = (
            ShareCore.submit_update,
            RecordWriter.write_replica_record,
            BatchTask._finish,
        )

        def observe_update(core, delta, *arguments, step_weight=None, **options):
            self._submitted_step = Step(np.array(delta, np.float64), step_weight or to_float(core.state.joined_weight))
            return submit_update(core, delta, *arguments, step_weight=step_weight, **options)

        def observe_record(writer, record, *arguments, **options):
            self._observe_record(record, writer.state.replica)
            return write_record(writer, record, *arguments, **options)

        def observe_batch(task, result):
            if result.manifest and task._collection.kind.lane is Lane.STEP:
                self.batch_sizes.append(len(result.manifest.list_author_ids()))
            return finish_batch(task, result)

        monkeypatch.setattr(BatchTask, "_finish", observe_batch)
        monkeypatch.setattr(ShareCore, "submit_update", observe_update)
        monkeypatch.setattr(RecordWriter, "write_replica_record", observe_record)

    def acknowledge_step(self, device):
        """Call once `device` has returned the receipt of a new step."""
        self._acknowledged_steps[device].append(self._submitted_step)

    def list_coefficients(self, device):
        """Return the coefficient of each step that `device` has acknowledged, as a mean over the model's values."""
        state = device.state.replica
        branches = [self.stripes[index].merge_heads(each.heads) for index, each in enumerate(state.progress)]
        sizes = [each.size for each in state.stripes]
        return [
            np.average([each.coefficients.get(step, 0) for each in branches], weights=sizes)
            for step in self._acknowledged_steps[device]
        ]

    def check_estimate(self, device):
        """Assert that the estimate of the running `device` is what the steps and the headers of its branches give."""
        # Reading an estimate runs a batch, in which an armed crash may stop the device.
        if (estimate := device.get_estimate()) is None:
            assert device.node is None, f"{device.name} does not answer"
            return
        values = estimate.tensors["w"].ravel()
        for index, progress in enumerate(device.state.replica.progress):
            if progress.heads:
                self.stripes[index].check_values(progress.heads, values)

    def check_completeness(self, devices):
        """Assert that `devices` have equal branches, with all of each step that they have saved and not dropped."""
        assert len(self.stripes) == len(devices[0].state.replica.stripes), "no step was saved"
        for index, stripe in self.stripes.items():
            heads = devices[0].state.replica.progress[index].heads
            published = stripe.merge_heads(heads).fractions if heads else {}
            for device in devices:
                assert device.state.replica.progress[index].heads == heads, f"{device.name} has other branches"
                steps = set(self._acknowledged_steps[device]) - stripe.dropped_steps
                missing_count = sum(published.get(step, 0) < 1 - 1e-9 for step in steps)
                assert not missing_count, f"{missing_count} steps of {device.name} are missing from stripe {index}"

    def check_drop_ages(self, staleness_limit_rounds):
        """Assert that each dropped step was stale, unless it had another origin or was the rest of a published one."""
        ages = [min(each) for stripe in self.stripes.values() for each in stripe.drop_ages]
        assert min(ages, default=np.inf) > staleness_limit_rounds, "a step was dropped before it was stale"

    def _observe_record(self, record, state):
        if not isinstance(record, StepSaved | StepDropped | StepBlockApplied | BranchInstalled):
            return
        index = record.stripe_index
        stripe = self.stripes.setdefault(
            index, StripeChecker(state.stripes[index], self.tolerance, lambda: self.get_round())
        )
        match record:
            case StepSaved():
                stripe.record_step(self._submitted_step, record.entry, state)
            case StepDropped():
                stripe.record_drop(state.step_logs[index].find_entry(record.update_index))
            case StepBlockApplied(is_own=True):
                stripe.record_block(record.block.expand_manifest(state.progress[index].manifest))
            case BranchInstalled(header=header) if not header.manifest:
                origin = np.frombuffer(record.data or state.compute_origin(index), state.schema.estimate_dtype)
                head = header.head.chain_id, header.head.height
                stripe.branches.setdefault(head, Branch(origin.astype(float), blocks={head: (0, 0)}, chain_id=head[0]))
