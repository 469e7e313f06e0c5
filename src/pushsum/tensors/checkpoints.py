"""Converts between a swarm's tensors and the checkpoint that a framework saves for the same module.

A checkpoint also has the tensors that are not averaged, keeps 16-bit dtypes, and may name a tensor differently.
"""

import contextlib
import json
import re
from collections import defaultdict
from collections.abc import Collection
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import numpy as np

from pushsum.base.arrays import Tensors
from pushsum.base.private_files import read_small_file
from pushsum.errors import InvalidInputError
from pushsum.tensors.safetensors_io import read_metadata, read_safetensors
from pushsum.tensors.schema import TensorSchema, format_names

# What torch.compile, data parallelism, activation checkpointing, Opacus, PEFT and Flax add to a name.
_WRAPPER_PATTERN = re.compile(
    r"(?<![^.])(_orig_mod|_?module|_checkpoint_wrapped_module|base_model\.model|params)\.|\.value$"
)
_ADAPTER_NAME_PATTERN = re.compile(r"\.(?:lora_\w+|ia3_l|modules_to_save)\.(?!weight$|bias$)([^.]+)")
_DEFAULT_ADAPTER_NAME = "default"
# A language model's embeddings and output layers, which it may tie and then save under any one of their names.
_TIEABLE_PATTERN = re.compile(r"embed|\b(wte|shared|lm_head|proj_out|vocab_projector)\b|\bdecoder\.(weight|bias)$")
# Embeddings of something other than words.
_UNTIED_PATTERN = re.compile(r"position|pos_?embed|type_embed|patch_embed")
# An encoder and its decoder share their input embedding even if the output layer is untied.
_SHARED_INPUT_PATTERN = re.compile(r"\b(shared|(en|de)coder\.embed_tokens)\.weight$")
# BERT and its relatives hold the output layer's bias under two names.
_OUTPUT_BIAS_PATTERN = re.compile(r"(.*\b(?:predictions|lm_head))(?:\.decoder)?\.bias")
_SHARD_PATTERN = re.compile(r"(.*)-\d{5}-of-(\d{5})\.safetensors")
_CONFIG_FILE_NAME = "config.json"
_MAX_JSON_SIZE_BYTES = 64 * 2**20
_TIE_REMEDY = f'state "tie_word_embeddings" as true or false in a {_CONFIG_FILE_NAME} beside the checkpoint\'s files'


@dataclass(frozen=True, slots=True)
class Ties:
    """What a checkpoint records about its tied weights."""

    # For each name that `safetensors.torch.save_model` has dropped, the name that it has kept.
    kept_names: dict[str, str] = field(default_factory=dict)
    # From the configuration of a Transformers model, or None if there is none.
    tie_word_embeddings: bool | None = None


def read_checkpoint(path: Path) -> Tensors:
    """Return the tensors of the safetensors file `path`, or of all such files in the directory `path`."""
    tensors: Tensors = {}
    for shard_path in _list_shards(path):
        shard = read_safetensors(shard_path)
        if repeated_names := tensors.keys() & shard.keys():
            raise InvalidInputError(f"several files in {path} have {format_names(repeated_names)}; pass one of them")
        tensors |= shard
    return tensors


def read_ties(path: Path) -> Ties:
    """Return the ties of the checkpoint that `read_checkpoint(path)` reads."""
    config_path = (path if path.is_dir() else path.parent) / _CONFIG_FILE_NAME
    config = {}
    # The file may be missing, or another program's.
    with contextlib.suppress(InvalidInputError):
        config = _read_json_object(config_path)
    # Before version 5, Transformers omits the key if it has the default value, which is true.
    version = config.get("transformers_version", "4.0" if "model_type" in config else None)
    default = str(version).startswith("4.") or None
    is_tied = config.get("tie_word_embeddings", default)
    if not isinstance(is_tied, bool | None):
        raise InvalidInputError(f"tie_word_embeddings in {config_path} must be true or false, got {is_tied!r:.100}")
    return Ties({name: kept for shard in _list_shards(path) for name, kept in read_metadata(shard).items()}, is_tied)


def match_names(model: Tensors, checkpoint: Tensors, ties: Ties) -> dict[str, str]:
    """Return the name in `checkpoint` of each tensor of `model`, or raise `InvalidInputError`.

    A tensor matches by its name, or else by its name without wrappers and adapter names, or else by one of `ties`.
    """
    stored_names = {name: kept for name, kept in ties.kept_names.items() if kept in checkpoint}
    stored_names |= {name: name for name in checkpoint}
    matches = {name: name for name in model.keys() & stored_names.keys()}
    adapter_names = {_DEFAULT_ADAPTER_NAME}.union(*map(_ADAPTER_NAME_PATTERN.findall, [*model, *checkpoint]))
    matches |= _pair_unique_keys(
        {name: _normalize_name(name, adapter_names) for name in model.keys() - matches.keys()},
        {name: _normalize_name(name, adapter_names) for name in stored_names.keys() - matches.values()},
    )
    matches = {name: stored_names[match] for name, match in matches.items()}
    # A shape is evidence only in a checkpoint that has been recognized by other tensors.
    if matches and ties.tie_word_embeddings:
        matches |= _pair_unique_keys(
            {name: model[name].shape for name in model.keys() - matches.keys() if _is_tieable(name)},
            {name: checkpoint[name].shape for name in checkpoint.keys() - matches.values() if _is_tieable(name)},
        )
    shapes = {name: checkpoint[checkpoint_name].shape for name, checkpoint_name in matches.items()}
    if difference := TensorSchema.from_tensors(model).describe_layout_difference(shapes):
        if ties.tie_word_embeddings is None and any(map(_is_tieable, model.keys() - matches.keys())):
            difference += f"; for a tied weight that is stored under another name, {_TIE_REMEDY}"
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


def fill_template(model: Tensors, template: Tensors, ties: Ties) -> Tensors:
    """Return the checkpoint `template` with the values of `model`, rounded to its dtypes, for the tensors of both."""
    names = match_names(model, template, ties)
    values = {template_name: model[name] for name, template_name in names.items()}
    if tied_names := [name for name, template_name in names.items() if values[template_name] is not model[name]]:
        raise InvalidInputError(
            f"the template ties {format_names(tied_names)} to a tensor that the swarm averages apart"
        )
    other_names = template.keys() - names.values()
    for name in names.values():
        values |= dict.fromkeys(_find_aliases(template, name, other_names, ties), values[name])
    schema = TensorSchema.from_tensors({name: template[name] for name in values})
    return template | schema.unflatten(schema.flatten(values))


def remove_adapter_name(name: str, adapter_name: str) -> str:
    """Return the name under which PEFT saves the state dict entry `name` of the adapter `adapter_name`."""
    name = name.replace(f".modules_to_save.{adapter_name}.", ".")
    name = name.replace(f".lora_magnitude_vector.{adapter_name}.weight", ".lora_magnitude_vector")
    return re.sub(rf"\.{re.escape(adapter_name)}(?=(\.[^.]+)?$)", "", name)


def _list_shards(path: Path) -> list[Path]:
    """Return the files of a checkpoint. Raise `InvalidInputError` if its index or a file's name shows a missing one."""
    if not path.is_dir():
        return [path]
    if not (shard_paths := sorted(path.glob("[!.]*.safetensors"))):
        raise InvalidInputError(f"directory {path} has no .safetensors file")
    file_names = {each.name for each in shard_paths}
    expected_names = {
        f"{prefix}-{index:05}-of-{count}.safetensors"
        for prefix, count in {match.groups() for match in map(_SHARD_PATTERN.fullmatch, file_names) if match}
        for index in range(1, int(count) + 1)
    }
    # An index beside a file of its own name is left from an earlier save in shards.
    for index_path in (
        each for each in path.glob("[!.]*.safetensors.index.json") if Path(each.stem).stem not in file_names
    ):
        if not isinstance(weight_map := _read_json_object(index_path).get("weight_map"), dict):
            raise InvalidInputError(f"{index_path} has no weight_map")
        expected_names.update(map(str, weight_map.values()))
    if missing_names := expected_names - file_names:
        raise InvalidInputError(f"directory {path} lacks the shards {format_names(missing_names)}")
    return shard_paths


def _read_json_object(path: Path) -> dict[str, Any]:
    data = read_small_file(path, _MAX_JSON_SIZE_BYTES)
    try:
        return {**json.loads(data)}
    except (TypeError, ValueError, RecursionError) as error:
        raise InvalidInputError(f"{path} is not a JSON object: {error}") from error


def _find_aliases(template: Tensors, name: str, other_names: Collection[str], ties: Ties) -> list[str]:
    """Return those of `other_names` under which `template` stores the tied weight `name` again."""
    # `save_model` stores a tied weight once, so if it has recorded a tie of `name`, equal tensors are separate ones.
    if name in ties.kept_names.values():
        return []
    if (head := _OUTPUT_BIAS_PATTERN.fullmatch(name)) is not None:
        candidates = [each for each in (f"{head[1]}.bias", f"{head[1]}.decoder.bias") if each in other_names]
    else:
        candidates = list(filter(_is_tieable, other_names)) if _is_tieable(name) and template[name].ndim == 2 else []
    aliases = [each for each in candidates if np.array_equal(template[each], template[name])]
    if ties.tie_word_embeddings is False:
        aliases = [
            each for each in aliases if _SHARED_INPUT_PATTERN.search(each) and _SHARED_INPUT_PATTERN.search(name)
        ]
    # Two layers of one name belong to two models, except in an encoder and its decoder.
    layers = {("encoder" in each, "decoder" in each, *each.split(".")[-2:]) for each in (name, *aliases)}
    if aliases and (ties.tie_word_embeddings is None or len(layers) <= len(aliases)):
        raise InvalidInputError(
            f"the template does not record whether {format_names(aliases)}, with the same values as {name!r}, is tied "
            f"to it; save it with safetensors.torch.save_model, or {_TIE_REMEDY}"
        )
    return aliases


def _normalize_name(name: str, adapter_names: Collection[str]) -> str:
    name = _WRAPPER_PATTERN.sub("", name.replace("/", "."))
    for adapter_name in sorted(adapter_names):
        name = remove_adapter_name(name, adapter_name)
    return re.sub(r"^prompt_encoder\.[^.]+\.embedding\.weight$", "prompt_embeddings", name)


def _is_tieable(name: str) -> bool:
    return _TIEABLE_PATTERN.search(name) is not None and _UNTIED_PATTERN.search(name) is None


def _pair_unique_keys(first: dict[str, object], second: dict[str, object]) -> dict[str, str]:
    """Pair the names of `first` and `second` that map to equal keys, except where that is ambiguous."""
    groups: defaultdict[object, tuple[list[str], list[str]]] = defaultdict(lambda: ([], []))
    for index, keys in enumerate((first, second)):
        for name, key in keys.items():
            groups[key][index].append(name)
    return {left[0]: right[0] for left, right in groups.values() if len(left) == len(right) == 1}
