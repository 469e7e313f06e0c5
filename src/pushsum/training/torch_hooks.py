"""Reports each `load_state_dict` of a module or its submodules to the module's latest trainer.

The hooks are functions without state, so a module that has them can still be copied and pickled.
"""

import weakref
from typing import Any

import torch

from pushsum.training.replacement import ReplacementTracker


class LoadHooks:
    """Has an effect until `remove_hooks` is called or it is garbage-collected."""

    def __init__(self, module: torch.nn.Module, tracker: ReplacementTracker) -> None:
        self._tracker = tracker
        # The module on which `load_state_dict` was called. The hooks of its submodules run inside its own.
        self._loading_module: torch.nn.Module | None = None
        # These references keep the keys of `_hooks_by_module_id` unique.
        self._modules = list(module.modules())
        self._handles: list[torch.utils.hooks.RemovableHandle] = []
        # The base class's methods, because a `ScriptModule` overrides them to raise an error.
        base: Any = torch.nn.Module
        for each in self._modules:
            _hooks_by_module_id[id(each)] = self
            self._handles.append(base._register_load_state_dict_pre_hook(each, _begin_load, with_module=True))
            self._handles.append(base.register_load_state_dict_post_hook(each, _end_load))

    def remove_hooks(self) -> None:
        for handle in self._handles:
            handle.remove()

    def begin_load(self, module: torch.nn.Module) -> None:
        if self._loading_module is None:
            self._tracker.begin_replacement(is_load=True)
            self._loading_module = module

    def end_load(self, module: torch.nn.Module | None = None) -> None:
        """Without `module`, end any load that an exception has left open."""
        if self._loading_module is not None and (module is None or module is self._loading_module):
            self._loading_module = None
            self._tracker.end_replacement()


_hooks_by_module_id: weakref.WeakValueDictionary[int, LoadHooks] = weakref.WeakValueDictionary()


def _begin_load(module: torch.nn.Module, *_: object) -> None:
    if hooks := _hooks_by_module_id.get(id(module)):
        hooks.begin_load(module)


def _end_load(module: torch.nn.Module, *_: object) -> None:
    if hooks := _hooks_by_module_id.get(id(module)):
        hooks.end_load(module)
