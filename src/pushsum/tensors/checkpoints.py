"""Converts between a swarm's tensors and the checkpoint that a framework saves for the same module.

A checkpoint also has the tensors that are not averaged, keeps 16-bit dtypes, and may name a tensor differently.
"""

import re
from collections import defaultdict
from collections.abc import Collection
from pathlib import Path

import numpy as np

from pushsum.base.arrays import Tensors
from pushsum.errors import InvalidInputError
from pushsum.tensors.safetensors_io import read_safetensors
from pushsum.tensors.schema import TensorSchema, format_names

# What torch.compile, data parallelism, activation checkpointing, Opacus, PEFT and Flax add to a name.
_WRAPPER_PATTERN = re.compile(
    r"(?<![^.])(_orig_mod|_?module|_checkpoint_wrapped_module|base_model\.model|params)\.|\.value$"
)
_ADAPTER_NAME_PATTERN = re.compile(r"\.(?:lora_\w+|ia3_l|modules_to_save)\.(?!weight$|bias$)([^.]+)")
_DEFAULT_ADAPTER_NAME = "default"
# A language model's embeddings and output layers, which it may tie and then save under any one of their names.
_TIEABLE_PATTERN = re.compile(r"embed|\b(wte|shared|lm_head|proj_out|vocab_projector)\b|\bdecoder\.(weight|bias)$")


def read_checkpoint(path: Path) -> Tensors:
    """Return the tensors of the safetensors file `path`, or of all such files in the directory `path`."""
    tensors: Tensors = {}
    if not (shard_paths := sorted(path.glob("[!.]*.safetensors")) if path.is_dir() else [path]):
        raise InvalidInputError(f"directory {path} has no .safetensors file")
    for shard_path in shard_paths:
        shard = read_safetensors(shard_path)
        if repeated_names := tensors.keys() & shard.keys():
            raise InvalidInputError(f"several files in {path} have {format_names(repeated_names)}; pass one of them")
        tensors |= shard
    return tensors


def match_names(model: Tensors, checkpoint: Tensors) -> dict[str, str]:
    """Return the name in `checkpoint` of each tensor of `model`, or raise `InvalidInputError`.

    A tensor matches by its name, or else by its name without wrappers and adapter names, or else as a tied weight.
    """
    matches = {name: name for name in model.keys() & checkpoint.keys()}
    adapter_names = {_DEFAULT_ADAPTER_NAME}.union(*map(_ADAPTER_NAME_PATTERN.findall, [*model, *checkpoint]))
    matches |= _pair_unique_keys(
        {name: _normalize_name(name, adapter_names) for name in model.keys() - matches.keys()},
        {name: _normalize_name(name, adapter_names) for name in checkpoint.keys() - matches.values()},
    )
    # A shape is evidence only in a checkpoint that has been recognized by other tensors.
    if matches:
        matches |= _pair_unique_keys(
            {name: model[name].shape for name in model.keys() - matches.keys() if _is_tieable(name)},
            {name: checkpoint[name].shape for name in checkpoint.keys() - matches.values() if _is_tieable(name)},
        )
    shapes = {name: checkpoint[checkpoint_name].shape for name, checkpoint_name in matches.items()}
    if difference := TensorSchema.from_tensors(model).describe_layout_difference(shapes):
        raise InvalidInputError(f"the checkpoint does not match the swarm's model: {difference}")
    return dict(sorted(matches.items()))


def extract_model(model: Tensors, checkpoint: Tensors, names: dict[str, str]) -> Tensors:
    """Return the values of `checkpoint` in the dtypes of `model`, exactly. `names` is the result of `match_names`."""
    for name, checkpoint_name in names.items():
        if not np.can_cast(dtype := checkpoint[checkpoint_name].dtype, model[name].dtype):
            raise InvalidInputError(
                f"tensor {checkpoint_name!r} has dtype {dtype}, which does not fit the swarm's {model[name].dtype}"
            )
    return {name: checkpoint[names[name]].astype(values.dtype, copy=False) for name, values in model.items()}


def fill_template(model: Tensors, template: Tensors) -> Tensors:
    """Return the checkpoint `template` with the values of `model`, rounded to its dtypes, for the tensors of both."""
    names = match_names(model, template)
    values = {template_name: model[name] for name, template_name in names.items()}
    # A checkpoint may store a tied weight once for each of its names.
    for alias in filter(_is_tieable, template.keys() - names.values()):
        for name in filter(_is_tieable, names.values()):
            if template[name].ndim == 2 and np.array_equal(template[alias], template[name]):
                values[alias] = values[name]
    schema = TensorSchema.from_tensors({name: template[name] for name in values})
    return template | schema.unflatten(schema.flatten(values))


def remove_adapter_name(name: str, adapter_name: str) -> str:
    """Return the name under which PEFT saves the state dict entry `name` of the adapter `adapter_name`."""
    name = name.replace(f".modules_to_save.{adapter_name}.", ".")
    name = name.replace(f".lora_magnitude_vector.{adapter_name}.weight", ".lora_magnitude_vector")
    return re.sub(rf"\.{re.escape(adapter_name)}(?=(\.[^.]+)?$)", "", name)


def _normalize_name(name: str, adapter_names: Collection[str]) -> str:
    name = _WRAPPER_PATTERN.sub("", name.replace("/", "."))
    for adapter_name in sorted(adapter_names):
        name = remove_adapter_name(name, adapter_name)
    return re.sub(r"^prompt_encoder\.[^.]+\.embedding\.weight$", "prompt_embeddings", name)


def _is_tieable(name: str) -> bool:
    return _TIEABLE_PATTERN.search(name) is not None


def _pair_unique_keys(first: dict[str, object], second: dict[str, object]) -> dict[str, str]:
    """Pair the names of `first` and `second` that map to equal keys, except where that is ambiguous."""
    groups: defaultdict[object, tuple[list[str], list[str]]] = defaultdict(lambda: ([], []))
    for index, keys in enumerate((first, second)):
        for name, key in keys.items():
            groups[key][index].append(name)
    return {left[0]: right[0] for left, right in groups.values() if len(left) == len(right) == 1}
