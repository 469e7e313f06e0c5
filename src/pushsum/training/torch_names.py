"""The names of a module's tensors without the prefixes that wrappers add, so that wrapped and plain modules mix."""

from collections.abc import Iterable

import torch

# The attribute that holds the wrapped module, by package and class name, so that no package has to be imported.
_WRAPPED_ATTRIBUTES = {
    ("torch", "OptimizedModule"): "_orig_mod",
    ("torch", "DataParallel"): "module",
    ("torch", "DistributedDataParallel"): "module",
    ("torch", "ActivationWrapper"): "_checkpoint_wrapped_module",
    ("opacus", "AbstractGradSampleModule"): "_module",
    ("opacus", "DifferentiallyPrivateDistributedDataParallel"): "module",
}


def map_plain_names(module: torch.nn.Module, keys: Iterable[str]) -> dict[str, str]:
    """Return the `keys` of the state dict of `module`, indexed by their names without wrapper prefixes."""
    return {_remove_prefixes(module, key): key for key in keys}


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
