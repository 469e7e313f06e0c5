"""The arguments that open a peer."""

import math
import numbers
import os
from collections.abc import Container, Sequence
from dataclasses import dataclass

from pushsum.arrays import Tensors
from pushsum.errors import InvalidInputError
from pushsum.network.addresses import parse_address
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
    # For fault injection: certificate names that are refused from the first dial on.
    blocked_peers: Container[str] = frozenset()

    def validate(self) -> None:
        """Raise InvalidInputError for any argument that is wrong whatever the data directory holds."""
        for name, path in (("data_directory", self.data_directory), ("credentials", self.credentials)):
            if not isinstance(path, str | os.PathLike) or not os.fspath(path) or "\0" in os.fspath(path):
                raise InvalidInputError(f"{name} must be a path, got {path!r:.100}")
        if isinstance(self.seeds, str) or not isinstance(self.seeds, Sequence):
            raise InvalidInputError(f'seeds must be a list of "host:port" addresses, got {self.seeds!r:.100}')
        for seed in self.seeds:
            parse_address(seed)
        for address in (self.listen, self.advertise):
            if address is not None:
                parse_address(address, allow_any_port=True)
        if self.listen is None and self.advertise is not None:
            raise InvalidInputError("advertise needs listen: a dial-only peer has no address")
        if not isinstance(self.shaping, Shaping | None):
            raise InvalidInputError(f"shaping must be a Shaping or None, got {self.shaping!r:.100}")
        check_timeout("join_timeout_s", self.join_timeout_s)


def check_timeout(name: str, timeout_s: float) -> None:
    if isinstance(timeout_s, bool) or not isinstance(timeout_s, numbers.Real) or not 0 <= float(timeout_s) <= math.inf:
        raise InvalidInputError(f"{name} must be a non-negative number of seconds, got {timeout_s!r:.100}")


def check_type(name: str, value: object, expected_type: type, *, is_optional: bool = False) -> None:
    if not isinstance(value, expected_type) and not (is_optional and value is None):
        expected = f"{expected_type.__name__} or None" if is_optional else expected_type.__name__
        raise InvalidInputError(f"{name} must be of type {expected}, got {type(value).__name__}")
