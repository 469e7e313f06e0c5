"""The arguments that open a peer."""

import os
from collections.abc import Sequence
from dataclasses import dataclass

from pushsum.arrays import Tensors
from pushsum.network.shaping import Shaping
from pushsum.peer.interface import DEFAULT_TIMEOUT_S

DEFAULT_LISTEN_ADDRESS = "0.0.0.0:0"


@dataclass(frozen=True, slots=True)
class PeerConfig:
    """The arguments of `Peer`, which documents them."""

    data_directory: str | os.PathLike[str]
    credentials: str | os.PathLike[str]
    model: Tensors | None = None
    weight: float | None = None
    listen: str | None = DEFAULT_LISTEN_ADDRESS
    advertise: str | None = None
    seeds: Sequence[str] = ()
    adopt: bool = False
    join_timeout_s: float = DEFAULT_TIMEOUT_S
    shaping: Shaping | None = None
