"""Carries the rounding errors of compressed steps into later ones. Errors are in the units of the model's values."""

import numpy as np

from pushsum.accounts.records import StepErrorSaved
from pushsum.accounts.step_log import StepEntry
from pushsum.accounts.sums import add_masses, create_zero_mass, decode_mass, encode_mass
from pushsum.base.arrays import Array, Bounds, Float64Array
from pushsum.codec.exact import round_to_grid
from pushsum.roster.context import Context
from pushsum.tensors.arithmetic import compute_rms

# The grid on which an error is saved or sent, over its RMS. It takes about 8 bits a value.
_ERROR_STEP_RATIO = 2.0**-5


def encode_error(context: Context, error: Array, bounds: Bounds) -> bytes:
    values = error.astype(np.float64)
    steps = compute_rms(values, bounds) * _ERROR_STEP_RATIO
    return encode_mass(round_to_grid(values, bounds, steps, context.rng), bounds)


class AuthorError:
    """What the progress of one stripe lacks of this peer's published steps."""

    def __init__(self, context: Context, stripe_index: int) -> None:
        self._context, self._stripe = context, context.state.stripes[stripe_index]
        log = context.state.step_logs[stripe_index]
        # An upload of an earlier run may have had the saved error.
        self.error: Array = decode_mass(b"" if log.entries else log.rounding_error, self._stripe.bounds)
        # By stop, the mass that rounding has removed from a pending step.
        self.saving_errors: dict[int, Array] = {}
        # The last upload's update index and stops, and the mass of its steps less what it has.
        self._upload: tuple[int, list[int], Array] | None = None

    def add_error(self, mass: Float64Array) -> Float64Array:
        self.settle_upload()
        branch = self._context.state.progress[self._stripe.index].merged
        return mass + self.error * branch.header.divisor if branch and len(self.error) else mass

    def record_upload(self, entries: list[StepEntry], difference: Float64Array) -> None:
        for entry in entries:
            difference += self.saving_errors.get(entry.stop, 0.0)
        self._upload = entries[0].update_indexes[0], [each.stop for each in entries], difference.astype(np.float32)

    def settle_upload(self) -> None:
        """Assume that a published step has counted with its last upload."""
        log = self._context.state.step_logs[self._stripe.index]
        if self._upload is None or log.find_entry(self._upload[0]) is not None:
            return
        (update_index, stops, difference), self._upload = self._upload, None
        self.saving_errors = {key: each for key, each in self.saving_errors.items() if key not in stops}
        if factor := log.find_factor(update_index):
            self.error = add_masses(self.error, difference * np.float64(factor)).astype(np.float32)
            data = encode_error(self._context, self.error, self._stripe.bounds)
        else:
            self.error, data = create_zero_mass(), b""
        self._context.write(StepErrorSaved(self._stripe.index, data), False)
