"""The trainer state that is saved atomically with each update: a line of JSON, then any deferred progress."""

import json
from dataclasses import asdict, dataclass, field, replace
from itertools import accumulate
from typing import Any

import numpy as np

from pushsum.base.arrays import Bounds, Tensors
from pushsum.codec.vectors import decode_vector, encode_exact
from pushsum.errors import InvalidInputError, ProtocolError
from pushsum.training.divergence import StepRecord

MAX_CHECKPOINT_SIZE_BYTES = 4096
_FORMAT = "pushsum-trainer-1"


@dataclass(frozen=True, slots=True)
class Deferral:
    """Describes progress that has not been submitted, because the peer took no further step."""

    # The `round_index` from which its age counts.
    base_round_index: int
    # How many updates it would have been.
    interval_count: int = 0
    # The norm of any unpublished step with which the peer was cut off. That counts toward its one update.
    unpublished_norm: float = 0.0
    generation: int = 0
    # The `Status.origin_change_count` of the model on which it was trained.
    origin_change_count: int = 0
    # The `Status.rollback_count` when it was saved, or None if an earlier release has saved it.
    rollback_count: int | None = None


@dataclass(frozen=True, slots=True)
class Checkpoint:
    step_count: int = 0
    user_state: dict[str, Any] = field(default_factory=dict)
    weight: float | None = None
    deferral: Deferral | None = None
    deferred_progress: Tensors = field(default_factory=dict)
    # The generation that the trainer was in, and its `DivergenceGuard.recent_steps`.
    generation: int = 0
    recent_steps: tuple[StepRecord, ...] = ()
    # Identifies `deferral`, or without one the last deferral that was submitted or discarded.
    deferral_id: str | None = None
    # The update ids of the steps that were not known to be published or dropped.
    open_step_ids: tuple[str, ...] = ()


def encode_checkpoint(checkpoint: Checkpoint) -> bytes:
    step_count, user_state, progress = checkpoint.step_count, checkpoint.user_state, checkpoint.deferred_progress
    # `decode_checkpoint` would refuse anything else, and no trainer could then resume on this peer.
    if not isinstance(step_count, int) or not isinstance(user_state, dict):
        raise InvalidInputError(
            "step_count must be an int and user_state a dict, "
            f"got {type(step_count).__name__} and {type(user_state).__name__}"
        )
    header: dict[str, Any] = {"format": _FORMAT, "step_count": step_count, "user_state": user_state}
    try:
        size_bytes = len(_encode_header(header))
    except (TypeError, ValueError) as error:
        raise InvalidInputError(f"user_state must be JSON-serializable: {error}") from error
    if size_bytes > MAX_CHECKPOINT_SIZE_BYTES:
        raise InvalidInputError(
            f"user_state makes the checkpoint {size_bytes} bytes; the limit is {MAX_CHECKPOINT_SIZE_BYTES}"
        )
    header.update(weight=checkpoint.weight, generation=checkpoint.generation, recent_steps=checkpoint.recent_steps)
    if checkpoint.deferral_id:
        header["deferral_id"] = checkpoint.deferral_id
    if checkpoint.open_step_ids:
        header["open_step_ids"] = checkpoint.open_step_ids
    if checkpoint.deferral is None:
        return _encode_header(header)
    sizes = {name: values.size for name, values in progress.items() if values.size}
    header |= {"deferral": asdict(checkpoint.deferral), "sizes": sizes}
    vector = np.concatenate([values.ravel() for values in progress.values()])
    return _encode_header(header) + b"\n" + encode_exact(vector, _compute_bounds(sizes))


def decode_checkpoint(data: bytes | None) -> Checkpoint:
    """A peer without a checkpoint starts from zero. The tensors of `deferred_progress` come back flat."""
    if data is None:
        return Checkpoint()
    line, _, payload = data.partition(b"\n")
    try:
        match header := json.loads(line):
            case {"format": name, "step_count": int(step_count), "user_state": dict(user_state)} if name == _FORMAT:
                checkpoint = Checkpoint(
                    step_count,
                    user_state,
                    header.get("weight"),
                    generation=header.get("generation", 0),
                    recent_steps=tuple(StepRecord(*each) for each in header.get("recent_steps", ())),
                    deferral_id=header.get("deferral_id"),
                    open_step_ids=tuple(header.get("open_step_ids", ())),
                )
                if "deferral" not in header:
                    return checkpoint
                bounds = _compute_bounds(header["sizes"])
                vectors = np.split(decode_vector(payload, bounds), bounds[1:-1])
                progress = dict(zip(header["sizes"], vectors, strict=True))
                return replace(checkpoint, deferral=Deferral(**header["deferral"]), deferred_progress=progress)
    except (ValueError, KeyError, TypeError, RecursionError, ProtocolError):
        pass
    raise InvalidInputError(f"the peer's checkpoint is not in the format {_FORMAT!r}, so a trainer did not write it")


def _encode_header(header: dict[str, Any]) -> bytes:
    """Return `header` as one line of UTF-8 JSON. `json.loads` also decodes lone surrogates with "surrogatepass"."""
    return json.dumps(header, ensure_ascii=False).encode("utf-8", "surrogatepass")


def _compute_bounds(sizes: dict[str, int]) -> Bounds:
    return tuple(accumulate(sizes.values(), initial=0))
