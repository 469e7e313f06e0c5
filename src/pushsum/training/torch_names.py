"""The names of a module's tensors without the prefixes that wrappers add, so that wrapped and plain modules mix.

A Transformers or PEFT model also gets the names that `save_pretrained` writes, so that it can load an export.
"""

import enum
from collections.abc import Collection, Iterable
from typing import Any

import torch

from pushsum.tensors.checkpoints import remove_adapter_name

# The attribute that holds the wrapped module, by package and class name, so that no package has to be imported.
_WRAPPED_ATTRIBUTES = {
    ("torch", "OptimizedModule"): "_orig_mod",
    ("torch", "DataParallel"): "module",
    ("torch", "DistributedDataParallel"): "module",
    ("torch", "ActivationWrapper"): "_checkpoint_wrapped_module",
    ("opacus", "AbstractGradSampleModule"): "_module",
    ("opacus", "DifferentiallyPrivateDistributedDataParallel"): "module",
}


class Naming(enum.Enum):
    """The names that a swarm has for a module's tensors. They are fixed by the version that founded it."""

    CHECKPOINT = enum.auto()
    # Version 0.2: the state dict's keys without wrapper prefixes.
    PLAIN = enum.auto()
    # Version 0.1: the state dict's keys.
    PREFIXED = enum.auto()


def has_pretrained_format(module: torch.nn.Module) -> bool:
    """Return whether `module` is saved by `save_pretrained`, which keeps a tied weight's first registered name."""
    return any(
        base.__module__.partition(".")[0] in ("transformers", "peft") for base in type(_unwrap_module(module)).__mro__
    )


def map_checkpoint_names(module: torch.nn.Module, plain_names: Collection[str]) -> dict[str, str]:
    """Return the name in the checkpoint of `module` for each of its `plain_names`."""
    model, names = _unwrap_module(module), {name: name for name in plain_names}
    if not any(base.__module__ == "peft.peft_model" for base in type(model).__mro__):
        return names
    # A checkpoint holds one adapter. Unlike the active one, the first does not change during training.
    adapter_name = next(iter(model.peft_config), "")
    renamed = {name: remove_adapter_name(name, adapter_name) for name in names}
    # A prompt encoder with further layers is saved as its output, which is none of its tensors.
    if len(prompt_names := [name for name in names if name.startswith(f"prompt_encoder.{adapter_name}.")]) == 1:
        renamed[prompt_names[0]] = "prompt_embeddings"
    return renamed if len(set(renamed.values())) == len(names) else names


def map_plain_names(module: torch.nn.Module, keys: Iterable[str]) -> dict[str, str]:
    """Return the `keys` of the state dict of `module`, indexed by their names without wrapper prefixes."""
    return {_remove_prefixes(module, key): key for key in keys}


def _unwrap_module(module: object) -> Any:
    while attribute := _get_wrapped_attribute(module):
        module = getattr(module, attribute)
    return module


def _remove_prefixes(owner: object, key: str) -> str:
    plain_parts = []
    for part in key.split("."):
        # Some wrappers omit their own prefix from the state dict.
        while (attribute := _get_wrapped_attribute(owner)) and attribute != part:
            owner = getattr(owner, attribute)
        if attribute is None:
            plain_parts.append(part)
        owner = getattr(owner, part, None)
    return ".".join(plain_parts)


def _get_wrapped_attribute(owner: object) -> str | None:
    for base in type(owner).__mro__:
        if attribute := _WRAPPED_ATTRIBUTES.get((base.__module__.partition(".")[0], base.__name__)):
            return attribute
    return None
