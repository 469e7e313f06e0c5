"""Separates a replacement of the weights, such as a restored checkpoint or a moving average, from training.

Older weights lack the progress that other peers have made since, so submitting the difference would undo it. No part of
a replacement is submitted. Consecutive replacements count as one, which decides only which unsaved steps remain:

- Those up to the step or export whose values it restores, if that is since the last update and still recorded.
- Otherwise a fraction of them, if it returns the model to a point along them.
- Otherwise none, if it returns the model to about where they began, as after a loss spike.
- Otherwise all of them.

See journal/weight-replacement.md.
"""

import contextlib
import enum
import logging
import math
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass, field

import numpy as np

from pushsum.base.arrays import Tensors
from pushsum.errors import PeerStateError
from pushsum.training.adapters import ModelAdapter
from pushsum.training.completion import run_to_completion
from pushsum.training.local_model import LocalModel
from pushsum.training.rounding import compute_total_norm
from pushsum.training.step_history import StepStart

_logger = logging.getLogger(__name__)

# A replacement that ends over this multiple of the unsaved progress from its start is not a reaction to that progress.
_MAX_UNDO_DISTANCE_RATIO = 10.0
_COLLINEAR_TOLERANCE = 1e-7
# A point is along the unsaved steps if its offset from their start has at least this cosine with them.
_MIN_COSINE = 0.5
# A return to less than this fraction of them is one to their start.
_MIN_KEPT_FRACTION = 0.1
# Taking back less than this fraction of the progress is rounding, as after a swap that is reversed by arithmetic.
_ROUNDING_FRACTION = 1e-4


@dataclass(slots=True)
class _Replacement:
    """Replacements with no training of a parameter between them, so that a swap cancels."""

    # The progress before the first, and when the last began or ended.
    trained: Tensors
    replaced: Tensors
    start: StepStart
    # Whether only loads have changed the model.
    is_load: bool
    # The progress at the earlier step whose values it has restored, if any.
    rewound: Tensors = field(default_factory=dict)


class _LoopKind(enum.Enum):
    """Whether the loop trains by loading, as one does that trains a copy of the model."""

    # No step has changed a parameter, other than by a load.
    UNKNOWN = enum.auto()
    # The same, and the last step directly followed a load. That load is training if the next step follows one too,
    # or if the loop synchronizes first and no optimizer can have taken that step.
    LOADED_ONCE = enum.auto()
    LOADING = enum.auto()
    IN_PLACE = enum.auto()


class ReplacementTracker:
    """Changes between `begin_replacement` and `end_replacement` are not training. The two calls may be nested."""

    def __init__(self, adapter: ModelAdapter, local_model: LocalModel, counters: Counter[str]) -> None:
        self._adapter = adapter
        self._local_model = local_model
        self._history = local_model.history
        self._counters = counters
        # `updates_statistics` of each open replacement.
        self._open_blocks: list[bool] = []
        self._replacement: _Replacement | None = None
        # The progress when the outermost open replacement began, unless that is a load.
        self._block_start: Tensors = {}
        self._loop_kind = _LoopKind.UNKNOWN
        # Whether a parameter has changed outside a replacement since the last step.
        self._has_trained = False

    @property
    def is_replacing(self) -> bool:
        return bool(self._open_blocks)

    def record_export(self) -> None:
        """Call when the application may copy the model, so that a return to that copy takes back only later steps."""
        if self._open_blocks:
            return
        self._local_model.finish_write()
        if self._replacement and self._history.is_trained():
            self._remove_replacement()
        if not self._replacement:
            self._history.record_export()

    def begin_replacement(self, *, is_load: bool = False, updates_statistics: bool = False) -> None:
        """`is_load` means that the caller has only observed a load, which may also be the loop's way to train.

        If `updates_statistics`, changes of the statistics count as training, except in nested replacements.
        """
        self.undo_initialization()
        if self._open_blocks:
            self._record_changes()
        else:
            self._has_trained |= self._history.begin_write()
            self._adapter.prepare_replacement()
            self._replacement = self._extend_replacement(self._local_model.compute_progress(), self._history.start)
            self._block_start = {} if is_load else self._replacement.replaced
        self._open_blocks.append(updates_statistics)

    def end_replacement(self) -> None:
        try:
            self.undo_initialization()
            run_to_completion(self._record_changes)
        finally:
            self._open_blocks.pop()
        if (replacement := self._replacement) and not self._open_blocks:
            replacement.is_load &= not _list_changed_names(self._block_start, replacement.replaced)
            self._block_start = {}
            if not _list_changed_names(replacement.trained, replacement.replaced):
                self._replacement = None

    def cancel_reversed_replacement(self, *, allows_step: bool) -> None:
        """Forget the first half of a swap whose second half has come outside any block. The two cancel."""
        replacement = None if self._open_blocks else self._replacement
        if replacement and self._history.has_returned_to(replacement.start.written, allows_step=allows_step):
            self._history.set_start(replacement.start)
            self._replacement = None

    def report_undone_steps(self) -> None:
        """Tell the adapter which steps the last replacement takes back. Call it before an optimizer step."""
        replacement = None if self._open_blocks else self._replacement
        if replacement and not self._history.has_returned_to(replacement.start.written, allows_step=False):
            self._report_kept_progress(replacement, self._compute_kept_progress(replacement, Counter()))

    def undo_initialization(self) -> None:
        """Restore the trained tensors that a layer has initialized again. Not for use between forward and backward."""
        if names := self._local_model.flags.restore_tensors():
            _logger.warning("undid the initialization of tensors that the swarm has trained: %s", sorted(names))
            self._counters["weight_replacements"] += 1

    def compute_trained_progress(self) -> Tensors:
        self._remove_replacement()
        return self._local_model.compute_progress()

    def replace_since(self, progress: Tensors) -> None:
        """Count every change since `compute_trained_progress` returned `progress` as one replacement."""
        self._history.end_write()
        replaced = self._local_model.compute_progress()
        self._replacement = _Replacement(progress, replaced, self._history.start, is_load=False)

    def discard_steps(self) -> None:
        """Remove the steps since the last update from the progress, without changing the model."""
        self._remove_replacement()
        self._local_model.set_progress(self._local_model.get_saved_progress())
        self._counters["reverted_updates"] += 1

    def record_step(self) -> None:
        """Remove finished replacements from the progress. Call it before a step reads or writes the model."""
        if self._open_blocks:
            raise PeerStateError("step() cannot be called inside replace_weights()")
        self._local_model.finish_write()
        self.undo_initialization()
        replacement, kind = self._replacement, self._loop_kind
        if kind is not _LoopKind.IN_PLACE and replacement and replacement.is_load and self._is_last_change(replacement):
            self._record_load_step(replacement)
        elif kind is not _LoopKind.IN_PLACE:
            self._discard_first_load()
            if self._has_trained or self._history.is_trained():
                self._loop_kind = _LoopKind.IN_PLACE
            elif kind is not _LoopKind.LOADING:
                self._loop_kind = _LoopKind.UNKNOWN
        self._has_trained = False
        self._remove_replacement()
        self._history.record_step(is_step=True)
        self._local_model.flags.record_step()

    @contextlib.contextmanager
    def exclude_replacements(self) -> Iterator[None]:
        """Let the block submit the progress and load an estimate. The values of an open replacement are put back."""
        local_model, replacement = self._local_model, self._replacement
        local_model.finish_write()
        self.undo_initialization()
        if self._loop_kind is _LoopKind.LOADED_ONCE and not (
            self._has_trained or self._history.is_trained() or self._adapter.has_active_optimizer()
        ):
            self._accept_first_load()
        self._discard_first_load()
        if not (self._open_blocks and replacement):
            self._remove_replacement()
            self._history.record_step(is_step=False)
            yield
            return
        self._record_changes()
        names = _list_changed_names(replacement.trained, replacement.replaced)
        replaced_values = {name: np.array(self._adapter.read_tensor(name)) for name in names}
        progress: Tensors = {}

        def restore_values() -> None:
            progress.update(progress or local_model.compute_progress())
            replacement.trained = progress
            self._adapter.restore_replacement(replaced_values)
            replacement.replaced = local_model.compute_progress()

        self._keep_progress(replacement)
        try:
            yield
        finally:
            run_to_completion(restore_values)

    @contextlib.contextmanager
    def preserve_progress(self) -> Iterator[None]:
        """Let no change that the block makes to the model add to the progress or reduce it."""
        if not self._open_blocks:
            self._remove_replacement()
        self.begin_replacement()
        try:
            yield
        finally:
            self.end_replacement()
            if self._replacement:
                self._keep_progress(self._replacement)
            if not self._open_blocks:
                self._replacement = None

    def _extend_replacement(self, progress: Tensors, start: StepStart) -> _Replacement:
        """Return the replacement that a change from `progress` belongs to. Training since the last one ends that."""
        if replacement := self._replacement:
            trained_names = set(_list_changed_names(replacement.replaced, progress))
            if trained_names.isdisjoint(self._local_model.parameter_names):
                for name in trained_names.difference(_list_changed_names(replacement.trained, replacement.replaced)):
                    replacement.trained[name] = progress[name]
                replacement.replaced = progress
                return replacement
            self._remove_replacement(can_be_undone=False)
            progress = self._local_model.compute_progress()
        return _Replacement(progress, dict(progress), start, is_load=True)

    def _record_changes(self) -> None:
        """Attribute the changes since a replacement last began or ended to the innermost open one."""
        assert self._replacement is not None
        replacement, progress = self._replacement, self._local_model.compute_progress()
        if self._open_blocks[-1]:
            for name in set(_list_changed_names(replacement.replaced, progress)) - self._local_model.parameter_names:
                replacement.trained[name] = progress[name]
        replacement.replaced = progress
        self._adapter.finish_replacement()
        self._history.end_write()
        self._local_model.flags.record_values()
        names = _list_changed_names(replacement.trained, progress)
        parameter_names = self._local_model.parameter_names.intersection(names)
        origin = self._history.find_origin(parameter_names) if parameter_names else None
        read_tensor = self._adapter.read_tensor
        replacement.rewound = {name: np.asarray(read_tensor(name) - origin[name]) for name in names} if origin else {}

    def _is_last_change(self, replacement: _Replacement) -> bool:
        return not _list_changed_names(replacement.replaced, self._local_model.compute_progress())

    def _record_load_step(self, replacement: _Replacement) -> None:
        """Count the loads of `replacement` as training. The first ones wait for the next step to confirm that."""
        local_model = self._local_model
        if self._loop_kind is _LoopKind.UNKNOWN:
            self._loop_kind = _LoopKind.LOADED_ONCE
            kept = self._compute_kept_progress(replacement, self._counters)
            local_model.hold_change({name: replacement.replaced[name] - values for name, values in kept.items()})
            self._finish_replacement(kept)
        else:
            self._accept_first_load()
            self._history.set_start(replacement.start)
            self._replacement = None

    def _accept_first_load(self) -> None:
        self._local_model.accept_held_change()
        self._loop_kind = _LoopKind.LOADING

    def _discard_first_load(self) -> None:
        if self._local_model.hold_change({}):
            self._count_replacement()

    def _remove_replacement(self, *, can_be_undone: bool = True) -> None:
        """Move the origin so that the finished replacement is not progress."""
        if can_be_undone:
            self.cancel_reversed_replacement(allows_step=True)
        if (replacement := self._replacement) is None:
            return
        if kept := self._compute_kept_progress(replacement, self._counters):
            self._report_kept_progress(replacement, kept)
            self._count_replacement()
            progress = self._local_model.compute_progress()
            names = _list_changed_names({name: replacement.replaced[name] for name in kept}, progress)
            kept |= {name: kept[name] + (progress[name] - replacement.replaced[name]) for name in names}
        self._finish_replacement(kept)

    def _finish_replacement(self, progress: Tensors) -> None:
        def set_progress() -> None:
            self._local_model.set_progress(progress)
            self._replacement = None

        run_to_completion(set_progress)

    def _keep_progress(self, replacement: _Replacement) -> None:
        """Move the origin so that `replacement` has changed no progress so far."""

        def set_progress() -> None:
            self._local_model.set_progress(replacement.trained)
            replacement.trained = self._local_model.compute_progress()
            replacement.replaced = dict(replacement.trained)

        run_to_completion(set_progress)

    def _report_kept_progress(self, replacement: _Replacement, kept: Tensors) -> None:
        undone = {name: np.asarray(replacement.trained[name] - kept[name]) for name in kept}
        if not compute_total_norm(undone) <= _ROUNDING_FRACTION * compute_total_norm(kept):
            self._adapter.record_undone_steps(kept)

    def _compute_kept_progress(self, replacement: _Replacement, counters: Counter[str]) -> Tensors:
        """Return the progress that remains of `replacement.trained`, for the tensors that `replacement` has changed."""
        local_model = self._local_model
        names = set(_list_changed_names(replacement.trained, replacement.replaced))
        trained = {name: replacement.trained[name] for name in names}
        replaced = {name: replacement.replaced[name] for name in names}
        parameter_names = names & local_model.parameter_names
        if names <= replacement.rewound.keys():
            return {name: replacement.rewound[name] for name in names}
        unsaved, remaining = map(local_model.subtract_saved_progress, (trained, replaced))
        # The distances of the model from where the unsaved steps began, and from where they ended.
        deciding_names = parameter_names or names
        start_distance = compute_total_norm({name: remaining[name] for name in deciding_names})
        end_distance = compute_total_norm({name: remaining[name] - unsaved[name] for name in deciding_names})
        norm = compute_total_norm({name: unsaved[name] for name in deciding_names})
        is_undone = start_distance < min(end_distance, _MAX_UNDO_DISTANCE_RATIO * norm)
        product = (start_distance * start_distance + norm * norm - end_distance * end_distance) / 2
        is_collinear = start_distance + end_distance <= norm * (1 + _COLLINEAR_TOLERANCE)
        is_along = product > max(_MIN_COSINE * start_distance, _MIN_KEPT_FRACTION * norm) * norm
        is_finite = math.isfinite(compute_total_norm(unsaved))
        if is_finite and is_along and (is_undone or is_collinear):
            return {name: np.asarray(trained[name] - (1 - product / norm**2) * unsaved[name]) for name in names}
        if is_undone or not is_finite:
            counters["reverted_updates"] += 1
            return {name: values for name, values in local_model.get_saved_progress().items() if name in names}
        return trained

    def _count_replacement(self) -> None:
        if not self._counters["weight_replacements"]:
            _logger.warning("the weights were replaced outside a training step, and that change is not submitted")
        self._counters["weight_replacements"] += 1


def _list_changed_names(first: Tensors, second: Tensors) -> list[str]:
    return [name for name in first if name in second and not np.array_equal(first[name], second[name], equal_nan=True)]
