"""Separates a replacement of the weights, such as a restored checkpoint or a moving average, from training.

Older weights lack the progress that other peers have made since, so submitting the difference would undo it. A
replacement can therefore only reduce this peer's own unsubmitted progress. See journal/weight-replacement.md.
"""

import contextlib
import logging
from collections import Counter
from collections.abc import Iterator

import numpy as np

from pushsum.base.arrays import Tensors
from pushsum.errors import PeerStateError
from pushsum.training.adapters import ModelAdapter
from pushsum.training.local_model import LocalModel
from pushsum.training.roles import TensorRole

_logger = logging.getLogger(__name__)


class ReplacementTracker:
    """Changes between `begin_replacement` and `end_replacement` are not training. The two calls may be nested."""

    def __init__(self, adapter: ModelAdapter, local_model: LocalModel, counters: Counter[str]) -> None:
        self._adapter = adapter
        self._local_model = local_model
        self._counters = counters
        self._depth = 0
        # The progress before the first and after the last replacement since the last step, so that swaps cancel.
        self._trained_progress: Tensors = {}
        self._replaced_progress: Tensors = {}
        # True as long as every step has directly followed a load, as in a loop that trains a copy of the model.
        self._can_train_by_loading = True

    def begin_replacement(self, *, is_load: bool = False) -> None:
        """`is_load` means that the caller has only observed a load, which may also be the loop's way to train."""
        self._trained_progress = self._trained_progress or self._local_model.compute_progress()
        self._can_train_by_loading &= is_load
        self._depth += 1

    def end_replacement(self, *, updates_statistics: bool = False) -> None:
        """If `updates_statistics`, the changes of the statistics count as training."""
        self._depth -= 1
        self._replaced_progress = self._local_model.compute_progress()
        if updates_statistics:
            for name, role in self._adapter.get_roles().items():
                if role in (TensorRole.STATISTIC, TensorRole.VARIANCE):
                    self._replaced_progress.pop(name, None)

    def record_step(self) -> None:
        """Remove finished replacements from the progress. Call it before a step reads or writes the model."""
        if self._depth:
            raise PeerStateError("step() cannot be called inside replace_weights()")
        self._can_train_by_loading = (
            self._can_train_by_loading
            and bool(self._replaced_progress)
            and not _list_changed_names(self._replaced_progress, self._local_model.compute_progress())
        )
        if self._can_train_by_loading:
            self._replaced_progress = {}
        self._remove_replacements()

    @contextlib.contextmanager
    def exclude_replacements(self) -> Iterator[None]:
        """Let the block submit the progress and load an estimate. The values of an open replacement are put back."""
        local_model = self._local_model
        if not self._depth:
            self._remove_replacements()
            yield
            return
        names = _list_changed_names(self._trained_progress, local_model.compute_progress())
        replaced_values = {name: np.array(self._adapter.read_tensor(name)) for name in names}
        local_model.set_progress(self._trained_progress)
        try:
            yield
        finally:
            self._trained_progress = local_model.compute_progress()
            for name, values in replaced_values.items():
                self._adapter.write_tensor(name, values)

    @contextlib.contextmanager
    def preserve_progress(self) -> Iterator[None]:
        """Let no change that the block makes to the model add to the progress or reduce it."""
        if not self._depth:
            self._remove_replacements()
        progress = self._trained_progress or self._local_model.compute_progress()
        try:
            yield
        finally:
            self._local_model.set_progress(progress)
            if not self._depth:
                self._trained_progress, self._replaced_progress = {}, {}

    def _remove_replacements(self) -> None:
        trained, replaced = self._trained_progress, self._replaced_progress
        self._trained_progress, self._replaced_progress = {}, {}
        if not (names := _list_changed_names(trained, replaced)):
            return
        progress = self._local_model.compute_progress()
        for name in progress.keys() & names:
            # `fmin` and `fmax` ignore NaN, so that a checkpoint can undo a step that has produced one.
            kept = np.clip(replaced[name], np.fmin(trained[name], 0), np.fmax(trained[name], 0))
            progress[name] = kept + (progress[name] - replaced[name])
        self._local_model.set_progress(progress)
        if not self._counters["weight_replacements"]:
            _logger.warning("the weights were replaced outside a training step, and that change is not submitted")
        self._counters["weight_replacements"] += 1


def _list_changed_names(first: Tensors, second: Tensors) -> list[str]:
    return [name for name in first if name in second and not np.array_equal(first[name], second[name], equal_nan=True)]
