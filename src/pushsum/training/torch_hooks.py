"""Reports each load of a module or its submodules, and each step of its optimizers, to the module's latest trainer.

The hooks are functions without state, so a module that has them can still be copied and pickled.
"""

import contextlib
import logging
import threading
import weakref
from collections.abc import Callable
from functools import partial
from typing import Any

import torch
from torch.nn.modules.module import register_module_forward_hook, register_module_forward_pre_hook
from torch.optim.optimizer import register_optimizer_step_post_hook, register_optimizer_step_pre_hook
from torch.utils.hooks import RemovableHandle

from pushsum.errors import InvalidInputError
from pushsum.training.local_model import LocalModel
from pushsum.training.replacement import ReplacementTracker
from pushsum.training.torch_adapter import TorchAdapter
from pushsum.training.torch_tensors import read_sample

# `torch.distributed.checkpoint.load` overwrites tensors in place. It has no hook, but logs its start and its end here.
_checkpoint_logger = logging.getLogger("c10d-NullHandler-dcp_logger")


class LoadHooks:
    """Has an effect until `remove_hooks` is called or it is garbage-collected."""

    def __init__(self, adapter: TorchAdapter, tracker: ReplacementTracker, local_model: LocalModel) -> None:
        self._adapter = adapter
        self._tracker = tracker
        self._flags = local_model.flags
        self._history = local_model.history
        # The source of the outermost open load: `_checkpoint_logger`, or the module of a `load_state_dict` call.
        self._load_source: object = None
        # The module of the outermost open forward pass.
        self._forward_module: torch.nn.Module | None = None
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
        # The hook of one layer runs once for each `state_dict` call, also if that is on the module inside a wrapper.
        layers = [each for each in self._modules if any(tensor.requires_grad for tensor in each.parameters(False))]
        self._handles += [base.register_state_dict_pre_hook(each, _record_export) for each in layers[:1]]
        # Global hooks, because `torch.jit.script` compiles those of a module.
        forward_hooks = contextlib.ExitStack()
        if self._flags.trained_names:
            forward_hooks.enter_context(register_module_forward_pre_hook(_begin_forward))
            forward_hooks.enter_context(register_module_forward_hook(_end_forward, always_call=True))
        self._remove_forward_hooks = weakref.finalize(self, forward_hooks.close)
        adapter.optimizers.set_export_hook(partial(_record_optimizer_export, id(adapter.module)))
        _step_hook.add_listener(self)

    def remove_hooks(self) -> None:
        for handle in self._handles:
            handle.remove()
        self._remove_forward_hooks()
        self._adapter.optimizers.set_export_hook(None)
        _step_hook.remove_listener(self)

    def begin_load(self, source: object) -> None:
        if self._load_source is None:
            self._tracker.begin_replacement(is_load=True)
            self._load_source = source

    def end_load(self, source: object = None) -> None:
        """Without `source`, end any load that an exception has left open."""
        if self._load_source is not None and (source is None or source is self._load_source):
            self._load_source = None
            self._tracker.end_replacement()

    def record_checkpoint_event(self, event: str) -> None:
        if threading.get_ident() == self._thread_id and self._is_latest():
            (self.begin_load if event == "start" else self.end_load)(_checkpoint_logger)

    def begin_forward(self, module: torch.nn.Module) -> None:
        if self._forward_module is None and threading.get_ident() == self._thread_id:
            # Under `torch.func` transforms, the module's tensors cannot be read.
            with contextlib.suppress(InvalidInputError, RuntimeError):
                self._flags.record_values()
                self._forward_module = module

    def end_forward(self, module: torch.nn.Module) -> None:
        if module is self._forward_module and threading.get_ident() == self._thread_id:
            self._forward_module = None
            self._flags.detect_initialization()

    def record_export(self) -> None:
        if threading.get_ident() == self._thread_id and not self._adapter.is_scanning:
            # `state_dict` must work on a module that the trainer cannot read. The next update reports why.
            with contextlib.suppress(InvalidInputError, RuntimeError):
                self._tracker.record_export()
                self._adapter.optimizers.record_snapshot()

    def record_optimizer_export(self) -> None:
        if threading.get_ident() == self._thread_id:
            with contextlib.suppress(InvalidInputError, RuntimeError):
                self._adapter.optimizers.record_snapshot()

    def end_pending_calls(self) -> None:
        """Call before a step or a save, in the thread that trains."""
        self._thread_id = threading.get_ident()
        self.end_load()
        self._forward_module = None
        if not self._flags.trained_names:
            self._remove_forward_hooks()

    def record_step(self) -> None:
        """Global forward hooks affect other modules, so only the optimizer's hook detects a later initialization."""
        self._remove_forward_hooks()
        self._adapter.optimizers.record_step()

    def prepare_step(self, optimizer: torch.optim.Optimizer) -> None:
        optimizers = self._adapter.optimizers
        if self._is_latest() and optimizers.is_optimizer(optimizer):
            if optimizers.has_pending_copies():
                self._tracker.report_undone_steps()
            optimizers.prepare_step(optimizer, self._is_fresh_copy)
            self.end_pending_calls()
            self._tracker.cancel_reversed_replacement(allows_step=False)
            # A compiled forward pass, or a method other than `forward`, runs no hook.
            self._flags.detect_initialization()

    def finish_step(self, optimizer: torch.optim.Optimizer) -> None:
        if self._is_latest() and self._adapter.optimizers.is_optimizer(optimizer):
            self._tracker.undo_initialization()
            self._flags.record_step()

    def is_optimizer(self, optimizer: torch.optim.Optimizer) -> bool:
        """`torch.compile` can trace this without a graph break."""
        parameter_ids = self._adapter.optimizers.parameter_ids
        return any(id(each) in parameter_ids for group in optimizer.param_groups for each in group["params"])

    def _is_fresh_copy(self, parameter: torch.Tensor, copy: torch.Tensor) -> bool:
        names = self._adapter.list_tensor_names(parameter)
        return any(self._history.has_start_values(name, partial(read_sample, copy)) for name in names)

    def _is_latest(self) -> bool:
        return _hooks_by_module_id.get(id(self._adapter.module)) is self


class _StepHook:
    """PyTorch's global optimizer step hooks and a filter on `_checkpoint_logger`, while there are listeners."""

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
            _checkpoint_logger.addFilter(self._report_checkpoint_event)
            # It overrides `logging.disable`. The logger prints nothing.
            vars(_checkpoint_logger)["isEnabledFor"] = lambda _: True

    def remove_listener(self, hooks: LoadHooks) -> None:
        with self._lock:
            self._listeners = [each for each in self._listeners if each() not in (hooks, None)]
            while self._handles and not self._listeners:
                self._handles.pop().remove()
                _checkpoint_logger.removeFilter(self._report_checkpoint_event)
                vars(_checkpoint_logger).pop("isEnabledFor", None)

    def _report_checkpoint_event(self, record: logging.LogRecord) -> bool:
        match record.msg:
            case {"func_name": "load", "event": str(event)}:
                for hooks in self._list_listeners():
                    hooks.record_checkpoint_event(event)
        return True

    def _prepare_step(self, optimizer: torch.optim.Optimizer, *_: object) -> None:
        self._call_listeners(LoadHooks.prepare_step, optimizer)

    def _finish_step(self, optimizer: torch.optim.Optimizer, *_: object) -> None:
        self._call_listeners(LoadHooks.finish_step, optimizer)

    def _call_listeners(
        self, method: Callable[[LoadHooks, torch.optim.Optimizer], None], optimizer: torch.optim.Optimizer
    ) -> None:
        for hooks in self._list_listeners():
            if not torch.compiler.is_compiling():
                method(hooks, optimizer)
            elif hooks.is_optimizer(optimizer):
                # A graph break, as the optimizers in `torch.optim` have at this point too.
                torch.compiler.disable(method)(hooks, optimizer)  # type: ignore[no-untyped-call]

    def _list_listeners(self) -> list[LoadHooks]:
        # torch.compile cannot trace an assignment expression in a comprehension.
        return [hooks for hooks in [reference() for reference in self._listeners] if hooks is not None]


_step_hook = _StepHook()
_hooks_by_module_id: weakref.WeakValueDictionary[int, LoadHooks] = weakref.WeakValueDictionary()


def _begin_forward(module: torch.nn.Module, *_: object) -> None:
    if not torch.compiler.is_compiling() and (hooks := _hooks_by_module_id.get(id(module))):
        hooks.begin_forward(module)


def _end_forward(module: torch.nn.Module, *_: object) -> None:
    if not torch.compiler.is_compiling() and (hooks := _hooks_by_module_id.get(id(module))):
        hooks.end_forward(module)


def _begin_load(module: torch.nn.Module, *_: object) -> None:
    if hooks := _hooks_by_module_id.get(id(module)):
        hooks.begin_load(module)


def _end_load(module: torch.nn.Module, *_: object) -> None:
    if hooks := _hooks_by_module_id.get(id(module)):
        hooks.end_load(module)


def _record_export(module: torch.nn.Module, *_: object) -> None:
    if not torch.compiler.is_compiling() and (hooks := _hooks_by_module_id.get(id(module))):
        hooks.record_export()


def _record_optimizer_export(module_id: int, _: torch.optim.Optimizer) -> None:
    if not torch.compiler.is_compiling() and (hooks := _hooks_by_module_id.get(module_id)):
        hooks.record_optimizer_export()
