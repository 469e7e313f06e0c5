"""Carries what an owner's rounding has removed from one compressed block into its next.

The errors of a term's blocks then cancel, except for the last. It is soft state: an error that is lost stays in the
model, as noise without bias. See journal/bugs/W422-rounding-errors-add-up.md.
"""

from dataclasses import dataclass

import numpy as np

from pushsum.base.arrays import Float64Array
from pushsum.compression.projection import Projector
from pushsum.tensors.arithmetic import compute_rms


@dataclass(frozen=True, slots=True, eq=False)
class BlockError:
    """Both parts are in the units of the model's values. Projectors with all rows differ only in their grids."""

    # What rounding has removed from the rotated sums, and from the values of the branch.
    sum_error: Float64Array
    value_error: Float64Array

    def project(self, projector: Projector, divisor: float) -> Float64Array:
        """Return it as a sum of uploads under `projector`, for a block with `divisor`."""
        units = compute_units(projector, divisor)
        error = self.sum_error / np.where(units > 0, units, 1.0) + projector.project_mass(self.value_error * divisor)
        return np.where(units > 0, error, 0.0)


def limit_error(projector: Projector, error: Float64Array, values: Float64Array) -> Float64Array:
    """Scale each segment of `error` down to the RMS of the sum `values`, so that it buries no smaller step."""
    error_rms, sum_rms = (compute_rms(each, projector.mass_bounds) for each in (error, values))
    factors = np.divide(sum_rms, error_rms, out=np.ones(len(sum_rms)), where=error_rms > sum_rms)
    limited: Float64Array = error * np.repeat(factors, np.diff(projector.mass_bounds))
    return limited


def compute_units(projector: Projector, divisor: float) -> Float64Array:
    """Return for each value of a sum how far 1 moves the rotated model, or 0 if it is not compressed."""
    return np.repeat(projector.grid_steps / divisor, np.diff(projector.mass_bounds))
