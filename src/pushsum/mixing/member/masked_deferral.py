"""Postponing small changes and fine remainders of masked uploads, while a group trains.

A masked upload costs as much for a zero as for any other value. So a stripe whose pending mass is below its tensor's
average stays pending, as the remainder of a coarse upload does, until more steps have added to it. The owner decides
for all members at once, which keeps batches full. journal/masking.md compares this with other ways to save bytes.
"""

from collections.abc import Collection, Sequence
from dataclasses import replace

import numpy as np

from pushsum.base import tuning
from pushsum.base.arrays import Bounds, Float64Array
from pushsum.codec.batch_plan import Rounding, SegmentDeclaration
from pushsum.ledger.shares import ShareKind
from pushsum.ledger.state import PeerState
from pushsum.mixing.precision import MIN_COARSE_SIZE
from pushsum.tensors.arithmetic import compute_rms
from pushsum.wire.messages import MAX_TENSOR_RATIO, UploadOffer

_RATIO_STEPS_PER_OCTAVE = 8
_COARSE_OVER_FINE_PEAK = 0.5


def measure_pending_tensors(state: PeerState) -> Float64Array:
    """Return the RMS of the pending mass of each non-empty tensor."""
    squares, sizes = np.zeros((2, state.stripes[-1].tensor_range.stop))
    for stripe in state.stripes:
        sizes[stripe.tensor_range] += (segment_sizes := np.diff(stripe.bounds))
        if (pending := state.holding.pending.get(stripe.index)) is not None:
            squares[stripe.tensor_range] += compute_rms(pending, stripe.bounds) ** 2 * segment_sizes
    magnitudes: Float64Array = np.sqrt(squares / sizes)
    return magnitudes


def compute_tensor_ratios(tensor_magnitudes: Float64Array, segment_magnitudes: Float64Array) -> tuple[float, ...]:
    """Return `UploadOffer.tensor_ratios`."""
    with np.errstate(all="ignore"):
        ratios = np.nan_to_num(tensor_magnitudes / segment_magnitudes).clip(1 / MAX_TENSOR_RATIO, MAX_TENSOR_RATIO)
    return tuple(np.exp2(np.rint(_RATIO_STEPS_PER_OCTAVE * np.log2(ratios)) / _RATIO_STEPS_PER_OCTAVE).tolist())


def coarsen_offer(offer: UploadOffer, bounds: Bounds) -> UploadOffer:
    """Return `offer` as a coarse one, since one fine offer doubles the bytes of its whole batch."""
    declarations = tuple(
        SegmentDeclaration(Rounding.COARSE, each.peak * _COARSE_OVER_FINE_PEAK, each.step)
        if each.rounding is Rounding.FINE and size >= MIN_COARSE_SIZE
        else each
        for each, size in zip(offer.declarations, np.diff(bounds), strict=True)
    )
    return replace(offer, declarations=declarations)


def is_group_streaming(offers: Collection[UploadOffer]) -> bool:
    """Return whether most members expect another update soon, and none is handing over."""
    coarse_count = sum(each.kind is ShareKind.COARSE_UPDATE for each in offers)
    return 2 * coarse_count > len(offers) and not any(each.is_urgent for each in offers)


def should_defer(offers: Sequence[UploadOffer]) -> bool:
    """Squares are compared because they average to the tensor's, so that some stripe of each tensor always goes up."""
    if not is_group_streaming(offers) or not all(len(each.tensor_ratios) == len(each.declarations) for each in offers):
        return False
    peaks = np.array([[declaration.peak for declaration in each.declarations] for each in offers])
    thresholds = tuning.DEFERRAL_RATIO * peaks * [each.tensor_ratios for each in offers]
    return bool((np.square(peaks).sum(axis=0) <= np.square(thresholds).sum(axis=0)).all())
