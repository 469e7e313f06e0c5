"""Reports each load of a module or its submodules, and each step of its optimizers, to the module's latest trainer.

The hooks are functions without state, so a module that has them can still be copied and pickled.
"""

import contextlib
import threading
import weakref
from collections.abc import Mapping
from typing import Any

import torch
from torch.optim.optimizer import register_optimizer_step_post_hook, register_optimizer_step_pre_hook
from torch.utils.hooks import RemovableHandle

from pushsum.errors import InvalidInputError
from pushsum.training.replacement import ReplacementTracker, Snapshot
from pushsum.training.step_history import StepHistory
from pushsum.training.torch_adapter import TorchAdapter
from pushsum.training.torch_tensors import is_dense


class LoadHooks:
    """Has an effect until `remove_hooks` is called or it is garbage-collected."""

    def __init__(self, adapter: TorchAdapter, tracker: ReplacementTracker, history: StepHistory) -> None:
        self._adapter = adapter
        self._tracker = tracker
        self._history = history
        # The module on which `load_state_dict` was called. The hooks of its submodules run inside its own.
        self._loading_module: torch.nn.Module | None = None
        # From the first `state_dict` call since the last step. Its tensors alias the module's, and a loader such as
        # `torch.distributed.checkpoint.load` overwrites them in place.
        self._export: Snapshot | None = None
        # The thread that last used the trainer. Another one may call `state_dict` at any time, as to save a checkpoint.
        self._thread_id = threading.get_ident()
        # These references keep the keys of `_hooks_by_module_id` unique.
        self._modules = list(adapter.module.modules())
        self._handles: list[RemovableHandle] = []
        # The base class's methods, because a `ScriptModule` overrides them to raise an error.
        base: Any = torch.nn.Module
        for each in self._modules:
            _hooks_by_module_id[id(each)] = self
            self._handles.append(base._register_load_state_dict_pre_hook(each, _begin_load, with_module=True))
            self._handles.append(base.register_load_state_dict_post_hook(each, _end_load))
            self._handles.append(base.register_state_dict_pre_hook(each, _record_export))
        _step_hook.add_listener(self)

    def remove_hooks(self) -> None:
        for handle in self._handles:
            handle.remove()
        _step_hook.remove_listener(self)

    def begin_load(self, module: torch.nn.Module, state: Mapping[str, object]) -> None:
        if self._loading_module is None:
            snapshot = self._pop_export()
            if snapshot and not (_is_aliased(module, state) or self._is_replaced_since(snapshot)):
                snapshot = None
            self._tracker.begin_replacement(is_load=True, snapshot=snapshot)
            self._loading_module = module

    def end_load(self, module: torch.nn.Module | None = None) -> None:
        """Without `module`, end any load that an exception has left open."""
        if self._loading_module is not None and (module is None or module is self._loading_module):
            self._loading_module = None
            self._tracker.end_replacement()

    def record_export(self) -> None:
        if threading.get_ident() == self._thread_id and not (self._adapter.is_scanning or self._tracker.is_replacing):
            # `state_dict` must work on a module that the trainer cannot read. The next update reports why.
            with contextlib.suppress(InvalidInputError, RuntimeError):
                self._export = self._pop_export() or self._tracker.take_snapshot()

    def detect_in_place_load(self, *, is_step: bool = False) -> None:
        """If the loop has an optimizer, report a large change since a `state_dict` call as a replacement.

        If `is_step`, the change is the step that the loop reports.
        """
        self._thread_id = threading.get_ident()
        self.end_load()
        if (snapshot := self._pop_export()) and not is_step and self._is_replaced_since(snapshot):
            self._tracker.begin_replacement(snapshot=snapshot)
            self._tracker.end_replacement()

    def prepare_step(self, optimizer: torch.optim.Optimizer) -> None:
        optimizers = self._adapter.optimizers
        if _hooks_by_module_id.get(id(self._adapter.module)) is self and optimizers.is_optimizer(optimizer):
            optimizers.prepare_step(optimizer)
            self.detect_in_place_load()

    def finish_step(self, optimizer: torch.optim.Optimizer) -> None:
        # A closure may have called `state_dict` during the step.
        if self._export and self._adapter.optimizers.is_optimizer(optimizer):
            self._export = None

    def _is_replaced_since(self, snapshot: Snapshot) -> bool:
        return bool(self._adapter.optimizers.step_count) and self._history.is_replaced_since(snapshot.start.written)

    def _pop_export(self) -> Snapshot | None:
        """Return the snapshot of the last export, unless a step or a write has followed it."""
        snapshot, self._export = self._export, None
        is_valid = snapshot and snapshot.start is self._history.start and not self._tracker.is_replacing
        return snapshot if is_valid else None


class _StepHook:
    """PyTorch's global optimizer step hooks. They are registered once, for as long as there are listeners."""

    def __init__(self) -> None:
        self._lock = threading.RLock()
        # Replaced and never mutated, because optimizers step in any thread.
        self._listeners: list[weakref.ref[LoadHooks]] = []
        self._handles: list[RemovableHandle] = []

    def add_listener(self, hooks: LoadHooks) -> None:
        with self._lock:
            self._listeners = [*(each for each in self._listeners if each()), weakref.ref(hooks)]
            self._handles = self._handles or [
                register_optimizer_step_pre_hook(self._prepare_step),
                register_optimizer_step_post_hook(self._finish_step),
            ]

    def remove_listener(self, hooks: LoadHooks) -> None:
        with self._lock:
            self._listeners = [each for each in self._listeners if each() not in (hooks, None)]
            while self._handles and not self._listeners:
                self._handles.pop().remove()

    def _prepare_step(self, optimizer: torch.optim.Optimizer, *_: object) -> None:
        for hooks in self._list_listeners():
            hooks.prepare_step(optimizer)

    def _finish_step(self, optimizer: torch.optim.Optimizer, *_: object) -> None:
        for hooks in self._list_listeners():
            hooks.finish_step(optimizer)

    def _list_listeners(self) -> list[LoadHooks]:
        if torch.compiler.is_compiling():
            return []
        return [hooks for reference in self._listeners if (hooks := reference())]


_step_hook = _StepHook()
_hooks_by_module_id: weakref.WeakValueDictionary[int, LoadHooks] = weakref.WeakValueDictionary()


def _is_aliased(module: torch.nn.Module, state: Mapping[str, object]) -> bool:
    """Return whether `state` shares the memory of every parameter of `module`, so that loading it changes nothing."""
    addresses = {each.data_ptr() for each in state.values() if isinstance(each, torch.Tensor) and is_dense(each)}
    return all(each.data_ptr() in addresses for each in module.parameters() if is_dense(each))


def _begin_load(module: torch.nn.Module, state: Mapping[str, object], *_: object) -> None:
    if hooks := _hooks_by_module_id.get(id(module)):
        hooks.begin_load(module, state)


def _end_load(module: torch.nn.Module, *_: object) -> None:
    if hooks := _hooks_by_module_id.get(id(module)):
        hooks.end_load(module)


def _record_export(module: torch.nn.Module, *_: object) -> None:
    if not torch.compiler.is_compiling() and (hooks := _hooks_by_module_id.get(id(module))):
        hooks.record_export()
