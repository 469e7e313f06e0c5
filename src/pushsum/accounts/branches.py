"""The trained values of one stripe, as a set of concurrent branches. Normally there is one.

A step block adds the mass of some steps, over a divisor, to the merge of its parents. Blocks form chains, each of which
only one run of one peer may extend at a time. A branch records how much of every chain it has:

| Another branch | Is |
|---|---|
| whose head it has | replaced by it |
| that has its head | its replacement |
| any other | concurrent: both stay until a block has both as parents |

The merge of two branches is their average, weighted by the steps that each has and the other lacks. Their sum would
overshoot, because both sides of a partition train towards the same optimum. Two blocks can have the same step, if the
writer of one stopped before it spread. Such a step counts once, and gives its branches no weight.
Peers exchange no branches with incompatible origins (`replication/origin_switch.py`). If disk format 3 has left such
branches, or a third has linked them, the merge is one of them, and lists the other's steps as discarded.

All values are immutable, so a caller detects a change by identity.
"""

from collections import Counter
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field, replace
from functools import cached_property, reduce
from operator import or_
from typing import Annotated

import numpy as np

from pushsum.accounts.author_divisors import MAX_DIVISOR, MIN_DIVISOR, AuthorDivisors, merge_divisors
from pushsum.accounts.cohorts import Cohort, Cohorts, add_cohort, unite_cohorts
from pushsum.accounts.increments import decode_increments, encode_increments
from pushsum.accounts.manifest import Manifest, view_rows
from pushsum.accounts.origins import (
    BranchOrigin,
    ModelSketch,
    are_compatible,
    find_first_step,
    is_first_kept,
    subtract_labels,
)
from pushsum.accounts.parts import Part, decode_parts
from pushsum.accounts.recent_authors import RecentAuthors
from pushsum.accounts.sums import Height, Heights, Identifier, WeightUnits
from pushsum.accounts.value_grid import ValueGrid, round_values
from pushsum.base.arrays import Array, Float64Array
from pushsum.base.constraints import Range
from pushsum.base.weights import to_float
from pushsum.compression.projection import CommonRms, Projection, Projector
from pushsum.compression.rows import update_statistics
from pushsum.errors import ProtocolError
from pushsum.tensors.arithmetic import iterate_chunks, round_to_float32

Divisor = Annotated[float, Range(MIN_DIVISOR, MAX_DIVISOR)]


@dataclass(frozen=True, slots=True)
class BranchHead:
    chain_id: Identifier
    height: Height
    # The incarnation that may extend the chain. Any other writer starts a new one.
    writer_id: Identifier


@dataclass(frozen=True, slots=True)
class ChainTotal:
    height: Height = 0
    # The step weight of all blocks up to `height` that are not discarded, and the sum of their author counts.
    weight_units: WeightUnits = 0
    step_count: Height = 0
    # The number of those blocks that have steps. The others transfer the chain, or merge branches.
    step_block_count: Height = 0


@dataclass(frozen=True, slots=True)
class StepBlock:
    """The next block of a chain. The mass of the steps in `manifest` travels beside it."""

    head: BranchHead
    # The heads of the branches that it merges and extends, by chain id.
    parents: Heights
    # A step of which it has only a part adds that fraction of its mass, and all of its weight.
    manifest: Manifest
    weight_units: WeightUnits
    divisor: Divisor
    # The grids to which the resulting values are rounded.
    grids: tuple[ValueGrid, ...] = ()
    # The form of its mass, if that is compressed.
    projection: Projection | None = None
    # Further rows of `manifest`, relative to the merged manifest of the parents.
    increments: bytes = b""
    # None if it has no steps, or is of disk format 3.
    cohort: Cohort | None = None
    # Those of the `BranchOrigin`, if its parent has no steps.
    model_sketch: ModelSketch = ()
    estimate_sketch: ModelSketch = ()

    def compress_manifest(self, parent: Manifest) -> "StepBlock":
        rest, increments = encode_increments(self.manifest, parent)
        return replace(self, manifest=rest, increments=increments)

    def expand_manifest(self, parent: Manifest) -> "StepBlock":
        return replace(self, manifest=decode_increments(self.manifest, self.increments, parent), increments=b"")


@dataclass(frozen=True, slots=True)
class BranchHeader:
    head: BranchHead
    # By chain id. Never pruned, since a phone may return with a branch of any age.
    totals: dict[Identifier, ChainTotal]
    manifest: Manifest
    # That of the last block with steps.
    divisor: Divisor = 1.0
    # From `compression.rows.update_statistics`. Empty until a block is compressed.
    row_statistics: bytes = b""
    # None if the branch continues the model of an earlier release.
    origin: BranchOrigin | None = None
    # The labels of `manifest` that were trained from an incompatible origin, and do not count.
    discarded: Manifest = field(default_factory=Manifest)
    author_divisors: AuthorDivisors = field(default_factory=AuthorDivisors)
    cohorts: Cohorts = ()
    authors: RecentAuthors = field(default_factory=RecentAuthors)
    # That of the last block whose projection had one.
    common_rms: CommonRms = ()
    # The `step_count` after the last merge, which can have raised it without adding a step.
    merged_step_count: Height = 0

    @property
    def step_count(self) -> int:
        return sum(each.step_count for each in self.totals.values())

    @property
    def counted(self) -> Manifest:
        return subtract_labels(self.manifest, self.discarded) if self.discarded else self.manifest

    @property
    def rank(self) -> tuple[bool, int, int, int]:
        """Of branches with the same steps, that of the greatest rank stays.

        A failover starts a chain, so it is the one that has spread, and from which the authors have their receipts.
        """
        block_count = sum(each.height for each in self.totals.values())
        return self.origin is None, len(self.totals), block_count, self.head.chain_id

    def has_block(self, chain_id: int, height: int) -> bool:
        return chain_id in self.totals and self.totals[chain_id].height >= height

    def check_invariants(self) -> None:
        if self.head.height < 1 or self.totals.get(self.head.chain_id, ChainTotal()).height != self.head.height:
            raise ProtocolError(f"the totals of a branch must end at its head, which has height {self.head.height}")


@dataclass(frozen=True, slots=True, eq=False)
class Branch:
    header: BranchHeader
    # In the dtype of the estimate. Every peer computes the same bits.
    values: Array


@dataclass(frozen=True, eq=False)
class Progress:
    """One peer's replica of the branches of a stripe. It is empty until the swarm has trained."""

    # By the chain id of the head.
    branches: dict[int, Branch]

    @cached_property
    def heads(self) -> Heights:
        return {chain_id: branch.header.head.height for chain_id, branch in self.branches.items()}

    @cached_property
    def merged(self) -> Branch | None:
        """What a block with all branches as its parents would start from."""
        return self._merge_parents(self.heads) if self.branches else None

    @property
    def manifest(self) -> Manifest:
        return self.merged.header.manifest if self.merged else Manifest()

    @property
    def origin(self) -> BranchOrigin | None:
        return self.merged.header.origin if self.merged else None

    @property
    def cohorts(self) -> Cohorts:
        return self.merged.header.cohorts if self.merged else ()

    @cached_property
    def step_count(self) -> int:
        return self.merged.header.step_count if self.merged else 0

    @property
    def origin_digest(self) -> int:
        """The `UploadKind.model_digest` of steps on this replica's model."""
        return self.origin.digest if self.origin else 0

    @cached_property
    def block_count(self) -> int:
        return sum(each.height for each in self.merged.header.totals.values()) if self.merged else 0

    @cached_property
    def step_block_count(self) -> int:
        return sum(each.step_block_count for each in self.merged.header.totals.values()) if self.merged else 0

    def count_labels(self, author_id: int) -> int:
        return self.manifest.count_labels(author_id, 0, self.manifest.get_stop(author_id))

    def has_step(self, author_id: int, stop: int) -> bool:
        """Return whether any part of the step with that label counts."""
        if self.merged is None or self.merged.header.discarded.count_labels(author_id, stop - 1, stop):
            return False
        return self.manifest.touched.count_labels(author_id, stop - 1, stop) > 0

    def find_unreached(self, heads: Heights) -> Heights:
        """Return those of `heads` that no branch has."""
        headers = [branch.header for branch in self.branches.values()]
        return {
            key: height for key, height in heads.items() if not any(each.has_block(key, height) for each in headers)
        }

    def can_apply(self, block: StepBlock) -> bool:
        is_new = bool(self.find_unreached({block.head.chain_id: block.head.height}))
        return is_new and bool(block.parents) and block.parents.items() <= self.heads.items()

    def find_parent(self, block: StepBlock) -> Branch:
        """Return the merge of the parents of `block`, which this replica `can_apply`."""
        return self.merged if self.merged and block.parents == self.heads else self._merge_parents(block.parents)

    def apply_block(
        self,
        block: StepBlock,
        mass: Float64Array,
        projector: Projector | None = None,
        row_weights: Float64Array | None = None,
    ) -> "Progress":
        """Return the replica after `block`, or raise ProtocolError if that would break an invariant.

        `projector` is that of a compressed block, and has already expanded `mass` and computed `row_weights`.
        """
        head, name = block.head, f"step block {block.head.height} of chain {block.head.chain_id:x}"
        if not self.can_apply(block):
            raise ProtocolError(f"{name} does not follow the heads {self.heads}")
        parent = self.find_parent(block)
        total = parent.header.totals.get(head.chain_id, ChainTotal())
        if total.height != head.height - 1:
            raise ProtocolError(f"{name} has parents with height {total.height} of that chain")
        block = block.expand_manifest(parent.header.manifest)
        if block.manifest.overlaps(parent.header.manifest):
            raise ProtocolError(f"{name} adds steps that its parents already have")
        if not block.manifest and (len(mass) or block.weight_units):
            raise ProtocolError(f"{name} has mass or weight, but an empty manifest")
        step_count = total.step_count + len(author_ids := block.manifest.list_author_ids())
        block_count = total.step_block_count + bool(block.manifest)
        totals = parent.header.totals | {
            head.chain_id: ChainTotal(head.height, total.weight_units + block.weight_units, step_count, block_count)
        }
        origin = parent.header.origin
        if origin is not None and block.manifest and not parent.header.manifest:
            origin = replace(origin, first_step=find_first_step(block.manifest), model_sketch=block.model_sketch)
            origin = replace(origin, estimate_sketch=block.estimate_sketch)
        divisor = block.divisor if block.manifest else parent.header.divisor
        statistics = parent.header.row_statistics
        if projector is not None and len(mass):
            weight = to_float(block.weight_units)
            statistics = update_statistics(
                statistics, projector.layout, projector.is_selected, mass, divisor, row_weights, weight
            )
        manifest = _add_steps(parent.header.manifest, block.manifest)
        header = BranchHeader(head, totals, manifest, divisor, statistics, origin, parent.header.discarded)
        common_rms = block.projection.common_rms if block.projection else ()
        header = replace(header, common_rms=common_rms or parent.header.common_rms)
        digest, divisors = block.projection.compute_digest() if block.projection else 0, parent.header.author_divisors
        divisors = divisors.add_block(parent.header.manifest, block.manifest, manifest, divisor, digest)
        cohorts, authors = parent.header.cohorts, parent.header.authors
        if block.cohort is not None:
            # A base from before a merge may be the same model as the merge.
            cohort = replace(block.cohort, step_count=max(block.cohort.step_count, parent.header.merged_step_count))
            cohorts, authors = add_cohort(cohorts, cohort), authors.add_block(author_ids)
        header, values = replace(header, author_divisors=divisors, cohorts=cohorts, authors=authors), parent.values
        header = replace(header, merged_step_count=parent.header.merged_step_count)
        if len(mass):
            values = _add_mass(values, mass, block.divisor)
            round_values(values, block.grids, head.chain_id, head.height)
        return self.install_branch(Branch(header, values))

    def install_branch(self, branch: Branch) -> "Progress":
        """Return the replica with `branch` in place of all whose head it has."""
        head = branch.header.head
        if not self.find_unreached({head.chain_id: head.height}):
            raise ProtocolError(f"height {head.height} of chain {head.chain_id:x} is not newer than this peer's")
        others = {key: each for key, each in self.branches.items() if not branch.header.has_block(key, self.heads[key])}
        return Progress(others | {head.chain_id: branch})

    def _merge_parents(self, parents: Heights) -> Branch:
        branches = _order_branches(self.branches[chain_id] for chain_id in parents)
        merged = reduce(lambda first, second: merge_branches(first, second, _compute_fraction), branches)
        if len(branches) == 1:
            return merged
        sources = [(each.header.manifest, each.header.author_divisors) for each in branches]
        divisors = merge_divisors(sources, merged.header.manifest)
        header = replace(merged.header, author_divisors=divisors, merged_step_count=merged.header.step_count)
        return Branch(header, merged.values)


def _add_steps(manifest: Manifest, added: Manifest) -> Manifest:
    """Return the union. An author with a later step in `added` has dropped its earlier rest, which leaves no gap."""
    dropped = (Part(*each[:3]) for each in decode_parts(manifest.parts) if added.get_stop(each.author_id) > each.stop)
    return manifest | added | Manifest.from_parts(dropped)


def _order_branches(branches: Iterable[Branch]) -> list[Branch]:
    """Return `branches` by chain id, but last those whose steps the others have, so that they get no weight."""
    needed, redundant = sorted(branches, key=lambda each: each.header.rank), list[Branch]()
    for branch in needed[:] if len(needed) > 2 else ():
        others = [each.header for each in needed if each is not branch]
        totals = reduce(unite_totals, (each.totals for each in others), dict[int, ChainTotal]())
        if others and not _weigh_lead(branch.header, totals, reduce(or_, (each.counted for each in others))):
            needed.remove(branch)
            redundant.append(branch)
    return sorted(needed, key=lambda each: each.header.head.chain_id) + redundant


def merge_branches(
    first: Branch, second: Branch, compute_fraction: Callable[[BranchHeader, BranchHeader], float]
) -> Branch:
    """`compute_fraction` returns the share of `second` in the average."""
    first_origin, second_origin = first.header.origin, second.header.origin
    if first_origin is None or second_origin is None or are_compatible(first_origin, second_origin):
        return _average_branches(first, second, compute_fraction(first.header, second.header))
    if is_first_kept(first_origin, first.header.step_count, second_origin, second.header.step_count):
        return _discard_branch(first, second.header)
    return _discard_branch(second, first.header)


def _discard_branch(kept: Branch, other: BranchHeader) -> Branch:
    """Return `kept` with the heights and labels of `other`, so that it replaces that, and no step is retried."""
    header, totals = kept.header, dict(kept.header.totals)
    for chain_id, total in other.totals.items():
        if not header.has_block(chain_id, total.height):
            totals[chain_id] = replace(totals.get(chain_id, ChainTotal()), height=total.height)
    discarded = header.discarded | subtract_labels(other.manifest, header.manifest)
    header = replace(header, totals=totals, manifest=header.manifest | other.manifest, discarded=discarded)
    return Branch(header, kept.values)


def _compute_fraction(first: BranchHeader, second: BranchHeader) -> float:
    first_weight = _weigh_lead(first, second.totals, second.counted)
    second_weight = _weigh_lead(second, first.totals, first.counted)
    return second_weight / total if (total := first_weight + second_weight) else float(second.rank > first.rank)


def _weigh_lead(header: BranchHeader, other_totals: dict[int, ChainTotal], other_labels: Manifest) -> float:
    """Return the weight of the steps that `header` has, and a branch with `other_totals` and `other_labels` lacks.

    Headers have no weights of single steps. If the other branch has some of the steps in the blocks that it lacks, the
    rest therefore count with the mean weight of all.
    """
    block_count = step_count = step_units = inherited_units = 0
    for chain_id, total in header.totals.items():
        if total.height > (known := other_totals.get(chain_id, ChainTotal())).height:
            units = max(0, total.weight_units - known.weight_units)
            if total.step_count > known.step_count:
                block_count += total.height - known.height
                step_count += total.step_count - known.step_count
                step_units += units
            else:
                # The training of an earlier release has no labels.
                inherited_units += units
    lacked_count = _count_lacked_steps(header.counted, other_labels, block_count) if step_count else 0
    return to_float(inherited_units) + to_float(step_units) * min(1.0, lacked_count / max(1, step_count))


def _count_lacked_steps(labels: Manifest, other: Manifest, block_count: int) -> int:
    """Return how many steps of `labels` are not whole in `other`, with at most `block_count` for each author.

    The first step of a run can have any number of labels.
    """
    lacked = view_rows(subtract_labels(Manifest(labels.data), Manifest(other.data)).data).tolist()
    counts = Counter[int]()
    for author_id, start, stop in lacked:
        counts[author_id] += stop - start
    for part in decode_parts(labels.parts):
        counts[part.author_id] += bool(other.list_missing_parts(part))
    return sum(min(each, block_count) for each in counts.values())


def unite_totals(first: dict[int, ChainTotal], second: dict[int, ChainTotal]) -> dict[int, ChainTotal]:
    return first | {key: each for key, each in second.items() if each.height > first.get(key, ChainTotal()).height}


def _average_branches(first: Branch, second: Branch, fraction: float) -> Branch:
    totals = unite_totals(first.header.totals, second.header.totals)
    values = first.values.astype(np.float64) * (1 - fraction) + second.values.astype(np.float64) * fraction
    heavier = second.header if fraction > 0.5 else first.header
    headers, discarded = (first.header, second.header), first.header.discarded | second.header.discarded
    for each in headers if discarded else ():
        discarded = subtract_labels(discarded, each.counted)
    # A branch without steps has no age.
    origins = [each.origin for each in sorted(headers, key=_compute_age_key) if each.origin is not None]
    origin = origins[0] if len(origins) == len(headers) else None
    manifest = first.header.manifest | second.header.manifest
    cohorts = unite_cohorts(first.header.cohorts + second.header.cohorts)
    header = replace(heavier, totals=totals, manifest=manifest, origin=origin, discarded=discarded)
    header = replace(header, cohorts=cohorts, authors=first.header.authors.merge(second.header.authors))
    return Branch(header, _round_like(values, first.values))


def _compute_age_key(header: BranchHeader) -> tuple[bool, tuple[int, int], int]:
    origin = header.origin or BranchOrigin(0, ())
    return not header.manifest, origin.first_step, origin.digest


def _add_mass(values: Array, mass: Float64Array, divisor: float) -> Array:
    """Return `values + mass / divisor` in the dtype of `values`, without a temporary array of that size."""
    result = np.empty_like(values)
    for chunk, scratch in iterate_chunks(len(values)):
        np.divide(mass[chunk], divisor, out=scratch)
        scratch += values[chunk]
        result[chunk] = _round_like(scratch, values)
    return result


def _round_like(values: Array, template: Array) -> Array:
    return round_to_float32(values) if template.itemsize == 4 else values
