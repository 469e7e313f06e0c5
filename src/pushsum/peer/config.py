"""The arguments that open a peer."""

import numbers
import os
from collections.abc import Container, Mapping, Sequence
from dataclasses import dataclass

import numpy as np

from pushsum.base.arrays import Tensors
from pushsum.base.weights import MAX_JOINED_WEIGHT, MIN_JOINED_WEIGHT
from pushsum.errors import InvalidInputError
from pushsum.network.addresses import parse_address
from pushsum.network.shaping import Shaping
from pushsum.peer.interface import DEFAULT_TIMEOUT_S
from pushsum.peer.run_budget import Budget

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
    constants: Mapping[str, str] | None = None
    budget: Budget | None = None
    # For fault injection: certificate names that are refused from the first dial on.
    blocked_peers: Container[str] = frozenset()

    def __post_init__(self) -> None:
        # It is saved, and recovery accepts only a real bool.
        object.__setattr__(self, "adopt", convert_flag("adopt", self.adopt))

    def validate(self) -> None:
        """Raise InvalidInputError for any argument that is wrong whatever the data directory holds."""
        check_path("data_directory", self.data_directory)
        check_path("credentials", self.credentials)
        if self.weight is not None and not _is_number(self.weight):
            raise InvalidInputError(f"weight must be a positive number, got {self.weight!r:.100}")
        check_seeds(self.seeds)
        for address in (self.listen, self.advertise):
            if address is not None:
                parse_address(address, allow_any_port=True)
        if self.listen is None and self.advertise is not None:
            raise InvalidInputError("advertise needs listen: a dial-only peer has no address")
        if not isinstance(self.shaping, Shaping | None):
            raise InvalidInputError(f"shaping must be a Shaping or None, got {self.shaping!r:.100}")
        check_type("budget", self.budget, Budget, is_optional=True)
        check_type("constants", self.constants, Mapping, is_optional=True)
        for name, digest in (self.constants or {}).items():
            check_type("each key of constants", name, str)
            check_type(f"constants[{name!r}]", digest, str)
        check_timeout("join_timeout_s", self.join_timeout_s)


def convert_flag(name: str, value: object) -> bool:
    """Return `value` as a bool. It may also be None, 0, 1 or a NumPy scalar, but not a string such as "false"."""
    if value is not None and not (isinstance(value, numbers.Integral | np.bool_) and int(value) in (0, 1)):
        raise InvalidInputError(f"{name} must be True or False, got {value!r:.100}")
    return bool(value)


def check_path(name: str, path: object) -> None:
    text = os.fspath(path) if isinstance(path, os.PathLike) else path
    if not isinstance(text, str) or not text or "\0" in text:
        raise InvalidInputError(f"{name} must be a path, got {path!r:.100}")


def check_seeds(seeds: Sequence[str]) -> None:
    if isinstance(seeds, str) or not isinstance(seeds, Sequence):
        raise InvalidInputError(f'seeds must be a list of "host:port" addresses, got {seeds!r:.100}')
    for seed in seeds:
        parse_address(seed)


def check_timeout(name: str, timeout_s: float) -> None:
    if not _is_number(timeout_s) or not timeout_s >= 0:
        raise InvalidInputError(f"{name} must be a non-negative number of seconds, got {timeout_s!r:.100}")


def check_step_weight(step_weight: float) -> None:
    if not _is_number(step_weight) or not MIN_JOINED_WEIGHT <= step_weight <= MAX_JOINED_WEIGHT:
        raise InvalidInputError(
            f"step_weight must be from {MIN_JOINED_WEIGHT:g} to {MAX_JOINED_WEIGHT:g}, got {step_weight!r:.100}"
        )


def check_type(name: str, value: object, expected_type: type, *, is_optional: bool = False) -> None:
    is_instance = isinstance(value, expected_type) and (expected_type is bool or not isinstance(value, bool))
    if not is_instance and not (is_optional and value is None):
        expected = f"{expected_type.__name__} or None" if is_optional else expected_type.__name__
        raise InvalidInputError(f"{name} must be of type {expected}, got {type(value).__name__}")


def _is_number(value: object) -> bool:
    """Return whether `value` is a real number that a float can represent."""
    if isinstance(value, bool) or not isinstance(value, numbers.Real):
        return False
    try:
        float(value)
    except OverflowError:
        return False
    return True
