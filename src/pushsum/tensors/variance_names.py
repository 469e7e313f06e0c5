"""Recognizes a variance by its name, since a matrix or a long vector without negative values may be anything."""

import re
from functools import lru_cache

from pushsum.tensors.schema import MAX_TENSOR_COUNT

_KEY_PATTERN = re.compile(r"(.*_)?(var|variance|std|stddev)(_ema)?")


@lru_cache(MAX_TENSOR_COUNT)
def is_variance_name(name: str) -> bool:
    path = split_name(name)
    return bool(_KEY_PATTERN.fullmatch(path[-1]) and "log" not in path[-1].split("_")) or "var_ema" in path


def split_name(name: str) -> tuple[str, ...]:
    # Flax NNX wraps each leaf in a variable.
    return tuple(re.split(r"[./]", name.removesuffix(".value")))
