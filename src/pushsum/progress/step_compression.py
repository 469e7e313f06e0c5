"""The two ends of a compressed collection: the owner plans its projection, and each member projects its step."""

import math
import random
from collections.abc import Sequence
from dataclasses import replace

import numpy as np

from pushsum.accounts.state import ReplicaState
from pushsum.accounts.sums import Sum
from pushsum.base.arrays import Array, Float64Array
from pushsum.base.weights import to_float
from pushsum.codec.exact import round_to_fixed_point, round_to_grid
from pushsum.codec.fixed_point import FixedPoint, Segments
from pushsum.codec.masked_sums import MAX_PEAK_RATIO, build_spread_extent, measure_extent
from pushsum.compression.projection import MAX_GRID_STEP, MIN_GRID_STEP, Projection, Projector, get_projector
from pushsum.compression.rows import (
    SPARSE_ROW_FRACTION,
    RowLayout,
    find_changed_rows,
    get_row_layout,
    has_unsent_rows,
    select_rows,
)
from pushsum.progress.block_error import BlockError, compute_units, limit_error
from pushsum.tensors.arithmetic import compute_rms

# The grid step of an upload over the members' RMS, and of a block over its own. Rounding the block keeps its size from
# growing with the number of trainers.
_UPLOAD_STEP_RATIO, _BLOCK_STEP_RATIO = 0.7, 0.25
# A model of this size without a sparse tensor has grids twice as coarse, which save 2 of its 10 bits a value.
_MIN_COARSE_MODEL_SIZE = 2**20
# A level is the logarithm of an RMS to the base 2 ** 0.5, plus this offset.
_LEVEL_OFFSET = 128
_MIN_COMPRESSED_RMS, _MAX_COMPRESSED_RMS = 2.0**-60, 2.0**60
# A member refuses a grid that is too fine for its step by this factor. The sum of all members then stays exact.
_MAX_UPLOAD_INTEGER = 2.0**22
# Up to this RMS in grid steps, the error of a float32 rotation is about the dither's resolution. It cannot overflow.
_MAX_FLOAT32_SIGNAL, _MIN_FLOAT32_STEP = 2.0**6, 2.0**-100
# By whether most rows are unsent. Steps are correlated, and the rows of frequent words have more energy than others,
# so a sum can be this much wider than that of random steps. A wider one wraps, unless `common_rms` has predicted it.
_SPREAD_RATIOS = {False: 1.4, True: 1.6}
_ROUNDING_VARIANCE = 1 / 6
# With fewer authors, the error of their levels would look like correlation.
_MIN_MEASURED_AUTHOR_COUNT = 4
# A sparse upload has at least about this part of the RMS of the remainder. It matters once the steps shrink.
_SENT_REMAINDER_RATIO = 0.25


def encode_levels(rms: Sequence[float]) -> bytes:
    """Return a byte for each value of `rms`, which is the RMS of a step in the whole tensor of one segment."""
    return bytes(min(255, max(0, round(2 * math.log2(each)) + _LEVEL_OFFSET)) if each else 0 for each in rms)


def predict_sparse_rms(state: ReplicaState, stripe_index: int, step_rms: tuple[float, ...]) -> tuple[float, ...]:
    """Return `step_rms`, a result of `combine_rms`, or more if the present remainder would dominate its upload."""
    if not step_rms or not any(len(log.remainder) for log in state.step_logs):
        return step_rms
    tensors, energies = state.stripes[stripe_index].tensor_range, np.zeros(len(state.schema.bounds) - 1)
    for stripe, log in zip(state.stripes, state.step_logs, strict=True):
        if len(log.remainder) and stripe.tensor_range.start < tensors.stop and tensors.start < stripe.tensor_range.stop:
            energies[stripe.tensor_range] += compute_rms(log.remainder, stripe.bounds) ** 2 * np.diff(stripe.bounds)
    remainder_rms = np.sqrt(energies / np.diff(state.schema.bounds))[tensors]
    return tuple(np.maximum(step_rms, _SENT_REMAINDER_RATIO * remainder_rms).tolist())


def fits_levels(state: ReplicaState, rms: Float64Array) -> bool:
    """Return whether levels can describe a step with the `rms` of each tensor. Otherwise it is not compressed."""
    is_tiny = (rms > 0) & (rms < _MIN_COMPRESSED_RMS)
    return rms.max() < _MAX_COMPRESSED_RMS and not any(
        (is_tiny[each.tensor_range] & get_row_layout(state.schema, each).is_compressible).any()
        for each in state.stripes
    )


def plan_projection(
    state: ReplicaState, stripe_index: int, levels: Sequence[bytes], max_step_weight: float, divisor: float | None
) -> Projection | None:
    """Return the projection for steps with these `levels`, or None if one of them must be published whole.

    It has sparse rows only with `divisor`, which is the expected one of the block.
    """
    if any(len(each) != len(state.stripes[stripe_index].tensor_sizes) for each in levels):
        return None
    layouts = [get_row_layout(state.schema, each) for each in state.stripes]
    if not (layout := layouts[stripe_index]).is_compressible.any():
        return None
    is_selected = np.ones(len(layout.sizes), bool)
    if divisor is not None:
        is_selected = select_rows(layouts, list_statistics(state), stripe_index)
    table = np.frombuffer(b"".join(levels), np.uint8).reshape(len(levels), -1)
    rms = np.sqrt(np.exp2(table - float(_LEVEL_OFFSET)).mean(axis=0))
    upload_rms = _predict_rms(rms, _compute_row_fractions(layout, is_selected))
    grid_steps = _UPLOAD_STEP_RATIO * _choose_grid_factor(state) * upload_rms * layout.is_compressible
    if divisor is None:
        branch = state.progress[stripe_index].merged
        common_rms = branch.header.common_rms if branch else ()
        return replace(Projection.from_rows(is_selected, grid_steps), common_rms=common_rms)
    grid_steps = np.append(grid_steps, min(max(max_step_weight, MIN_GRID_STEP), MAX_GRID_STEP))
    return replace(Projection.from_rows(is_selected, grid_steps), divisor=min(divisor, MAX_GRID_STEP))


def draw_row_counts(
    projector: Projector, mass: Array, step_weight: float, rng: random.Random
) -> tuple[Float64Array, bytes]:
    """Return a member's segment of row counts for the steps `mass`, and its extent, which is equal for all members.

    A row counts with a probability that is proportional to `step_weight`. A weighted count would identify its members.
    """
    probability = min(1.0, step_weight / projector.projection.grid_steps[-1])
    counts = find_changed_rows(projector.layout, mass) * probability
    return round_to_grid(counts, (0, len(counts)), np.ones(1), rng), measure_extent(np.ones(1), (0, 1))


def project_upload(
    projector: Projector, mass: Array, rms: Float64Array, grid_steps: Float64Array, extent: bytes, rng: random.Random
) -> tuple[FixedPoint, bytes] | None:
    """Return the rounded projection of `mass` and its extent, or None if the projection's grid is far too fine.

    `grid_steps` and `extent` are those of the step, and stay for the segments that are not compressed. `rms` is that
    of whole tensors, and gives the spreads. The RMS of a segment would show in which rows a member has its words.
    """
    bounds, is_compressed = projector.mass_bounds, projector.layout.is_compressible
    row_fractions = _compute_row_fractions(projector.layout, projector.is_selected)
    units = np.where(is_compressed, projector.grid_steps, np.inf)
    signals = _predict_rms(rms, row_fractions) / units
    is_narrow = signals.max() <= _MAX_FLOAT32_SIGNAL and units.min() >= _MIN_FLOAT32_STEP
    projected = projector.project_mass(mass, np.float32 if is_narrow else np.float64)
    values = round_to_fixed_point(projected, bounds, np.where(is_compressed, 1.0, grid_steps), rng)
    peaks = np.ldexp(Segments(bounds).compute_peaks(values.integers) * is_compressed, values.exponents, dtype=float)
    signals *= np.where(row_fractions < 0.5, _SPREAD_RATIOS[True], _SPREAD_RATIOS[False])
    # Rounding adds less variance to values that are far below the grid's step.
    spreads = np.maximum(np.sqrt(signals**2 + np.minimum(signals, _ROUNDING_VARIANCE)), peaks / MAX_PEAK_RATIO)
    if max(peaks.max(), spreads.max()) > _MAX_UPLOAD_INTEGER:
        return None
    extents = build_spread_extent(np.zeros(len(spreads), int), spreads), extent
    rows = (np.frombuffer(each, np.uint8).reshape(len(spreads), -1) for each in extents)
    return values, np.where(is_compressed[:, None], *rows).tobytes()


def round_block(
    state: ReplicaState,
    stripe_index: int,
    projection: Projection,
    total: Sum,
    divisor: float,
    error: BlockError | None,
    rng: random.Random,
) -> tuple[Projector, Float64Array, Float64Array | None]:
    """Return the projector and the values of the block for `total`, a sum of uploads under `projection`.

    A block with all rows takes `error` along, and the third result is its own `BlockError.sum_error`.
    """
    stripe, step_ratio = state.stripes[stripe_index], _BLOCK_STEP_RATIO * _choose_grid_factor(state)
    projector = get_projector(state.schema, stripe, projection)
    is_dense = projector.has_all_rows and not projector.has_row_counts
    exact = carried = total.mass
    if error is not None and is_dense:
        projected = error.project(projector, divisor)
        exact, carried = exact + projected, exact + limit_error(projector, projected, exact)
    projection, values = projector.coarsen_sum(carried, step_ratio, rng)
    projection = replace(projection, common_rms=_measure_common_rms(state, projector, total))
    rounded = get_projector(state.schema, stripe, projection)
    if not is_dense:
        return rounded, values, None
    return rounded, values, exact * compute_units(projector, divisor) - values * compute_units(rounded, divisor)


def _measure_common_rms(state: ReplicaState, projector: Projector, total: Sum) -> tuple[float, ...]:
    """Return `Projection.common_rms` from the variance of `total` above that of a sum of independent uploads."""
    if projector.has_row_counts or (count := len(total.manifest.list_author_ids())) < _MIN_MEASURED_AUTHOR_COUNT:
        return ()
    upload_variance = (_UPLOAD_STEP_RATIO * _choose_grid_factor(state)) ** -2 + _ROUNDING_VARIANCE
    variances = compute_rms(total.mass, projector.mass_bounds) ** 2 - count * upload_variance
    rms = np.sqrt(variances.clip(min=0)) * projector.grid_steps / to_float(total.header.weight_units)
    return tuple(rms.clip(max=MAX_GRID_STEP).tolist())


def list_statistics(state: ReplicaState) -> list[bytes]:
    return [each.merged.header.row_statistics if each.merged else b"" for each in state.progress]


def _choose_grid_factor(state: ReplicaState) -> float:
    statistics = list_statistics(state)
    layouts = (get_row_layout(state.schema, each) for each in state.stripes)
    is_dense = any(statistics) and not any(map(has_unsent_rows, statistics, layouts))
    return 2.0 if is_dense and state.schema.size >= _MIN_COARSE_MODEL_SIZE else 1.0


def _compute_row_fractions(layout: RowLayout, is_selected: Array) -> Array:
    fractions: Array = np.add.reduceat(is_selected, layout.bounds[:-1], dtype=np.int64) / np.diff(layout.bounds)
    return fractions


def _predict_rms(rms: Float64Array, row_fractions: Array) -> Float64Array:
    """Return the RMS of an upload. On average, the selected rows of a tensor have the energy of one whole step."""
    return rms / np.sqrt(np.maximum(row_fractions, SPARSE_ROW_FRACTION))
