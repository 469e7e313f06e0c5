"""The trainer state that is saved atomically with each update. It is small, because every update writes it."""

import json
from typing import Any

from pushsum.errors import InvalidInputError

MAX_CHECKPOINT_SIZE_BYTES = 4096
_FORMAT = "pushsum-trainer-1"


def encode_checkpoint(step_count: int, user_state: dict[str, Any]) -> bytes:
    # `decode_checkpoint` would refuse anything else, and no trainer could then resume on this peer.
    if not isinstance(step_count, int) or not isinstance(user_state, dict):
        raise InvalidInputError(
            "step_count must be an int and user_state a dict, "
            f"got {type(step_count).__name__} and {type(user_state).__name__}"
        )
    try:
        checkpoint = json.dumps({"format": _FORMAT, "step_count": step_count, "user_state": user_state}).encode()
    except (TypeError, ValueError) as error:
        raise InvalidInputError(f"user_state must be JSON-serializable: {error}") from error
    if len(checkpoint) > MAX_CHECKPOINT_SIZE_BYTES:
        raise InvalidInputError(
            f"user_state makes the checkpoint {len(checkpoint)} bytes; the limit is {MAX_CHECKPOINT_SIZE_BYTES}"
        )
    return checkpoint


def decode_checkpoint(checkpoint: bytes | None) -> tuple[int, dict[str, Any]]:
    """Return the step count and the user state; a peer without a checkpoint starts from zero."""
    if checkpoint is None:
        return 0, {}
    try:
        match json.loads(checkpoint):
            case {"format": name, "step_count": int(step_count), "user_state": dict(user_state)} if name == _FORMAT:
                return step_count, user_state
    except ValueError:
        pass
    raise InvalidInputError(f"the peer's checkpoint is not in the format {_FORMAT!r}, so a trainer did not write it")
