"""What a peer saves of its link's rate. See `engine/pace.py`."""

from dataclasses import dataclass


@dataclass(frozen=True, slots=True)
class LinkLimit:
    bytes_per_s: float
    payload_size_bytes: int
    # The rounds for which the peer has run since a transfer last confirmed it.
    age_rounds: float


@dataclass(frozen=True, slots=True)
class SavedLink:
    # None if that direction is not known to be slow.
    upload: LinkLimit | None = None
    download: LinkLimit | None = None
