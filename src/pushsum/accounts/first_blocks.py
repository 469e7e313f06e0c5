"""What the first block with steps of a branch records about the whole model."""

from dataclasses import replace
from itertools import zip_longest

from pushsum.accounts.branches import StepBlock
from pushsum.accounts.origins import BranchOrigin, Sketch
from pushsum.accounts.state import ReplicaState


def has_model(state: ReplicaState, stripe_index: int) -> bool:
    """Return whether a first branch of that stripe would have any model to start from."""
    return bool(state.generation_number or state.get_weight_units(stripe_index))


def add_sketches(state: ReplicaState, stripe_index: int, block: StepBlock) -> StepBlock:
    """Return `block` with the sketches of its origin.

    Joins can move a stripe's model after another has begun to train. If it has the join of that stripe's first author,
    it continues that origin. Otherwise a first block that has not spread would conflict with the next.
    """
    joins, indexes = state.accounts[stripe_index].total.manifest, range(len(state.stripes))
    origins = [each.origin for each in state.progress if each.origin is not None and each.origin.model_sketch]
    related = [each for each in origins if joins.count_labels(each.first_step[1], 0, 1)]
    first = min(related, key=lambda each: each.first_step, default=BranchOrigin(0, ()))
    inherited = zip_longest(indexes, first.model_sketch[: len(indexes)])
    model_sketch = tuple(sketch or _sketch_model(state, index) for index, sketch in inherited)
    estimate_sketch = first.estimate_sketch
    if not related and any(len(each.compute_narrow_total().mass) for each in state.accounts):
        estimate_sketch = tuple(_sketch_estimate(state, index) for index in indexes)
    return replace(block, model_sketch=model_sketch, estimate_sketch=estimate_sketch)


def _sketch_model(state: ReplicaState, stripe_index: int) -> Sketch:
    if (progress := state.progress[stripe_index]).branches:
        return progress.origin.sketch if progress.origin else ()
    return BranchOrigin.from_values(state.compute_origin(stripe_index)).sketch if has_model(state, stripe_index) else ()


def _sketch_estimate(state: ReplicaState, stripe_index: int) -> Sketch:
    values = state.compute_average(stripe_index)
    return BranchOrigin.from_values(values).sketch if len(values) else ()
