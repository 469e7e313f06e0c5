"""Range checks on the fields of a received message, before any handler reads them.

The serializer guarantees only types and finite floats. A value beyond these limits could overflow in a handler and
stop the peer, or be saved and stop it again at every start. The codecs validate their own payloads.
"""

import numpy as np

from pushsum.arrays import Array
from pushsum.errors import ProtocolError
from pushsum.protocol import messages
from pushsum.protocol.weights import MAX_UNITS, to_float

_MAX_WEIGHT = to_float(MAX_UNITS)
# 30,000 years, at which a float64 clock still resolves a millisecond.
_MAX_CLOCK_S = 1e12
_MAX_EPOCH = 2**63


def check_message(message: messages.Message) -> None:
    """Raise ProtocolError if a field of `message` is out of range."""
    if (profile := getattr(message, "profile", None)) is not None:
        _check_profile(profile)
    if (sketch := getattr(message, "sketch", None)) is not None:
        _check_float32("sketch", sketch)
    match message:
        case messages.Payload():
            _check_range("a share's weight", message.weight, 0, MAX_UNITS)
            _check_time("mixed_at", message.mixed_at)
        case messages.Withdraw(agreed_mixed_at=float(mixed_at)):
            _check_time("agreed_mixed_at", mixed_at)
        case messages.Hello():
            _check_range("joined_weight", message.joined_weight, 0, MAX_UNITS)
        case messages.Deposit():
            for weight in (*message.joins.values(), *(sighting.joined_weight for sighting in message.sightings)):
                _check_range("joined_weight", weight, 0, MAX_UNITS)
        case messages.GroupJoin():
            _check_range("epoch", message.epoch, 0, _MAX_EPOCH)
        case messages.StripeUpload():
            _check_range("an upload's weight", message.weight, 1, MAX_UNITS)
        case messages.EstimateReply() if message.values is not None:
            _check_float32("an estimate", message.values)


def _check_profile(profile: messages.Profile) -> None:
    _check_range("weight", profile.weight, 0, _MAX_WEIGHT)
    _check_time("clock", profile.clock)
    _check_time("mixed_at", profile.mixed_at)
    if profile.pace is not None and profile.pace < 1:
        raise ProtocolError(f"pace must be at least 1, got {profile.pace}")


def _check_time(name: str, time_s: float) -> None:
    # Rounding can put a new swarm's clock just below zero.
    _check_range(name, time_s, -_MAX_CLOCK_S, _MAX_CLOCK_S)


def _check_range(name: str, value: float, minimum: float, maximum: float) -> None:
    if not minimum <= value <= maximum:
        raise ProtocolError(f"{name} must be from {minimum:g} to {maximum:g}, got {value!r:.40}")


def _check_float32(name: str, values: Array) -> None:
    if values.dtype != np.float32:
        raise ProtocolError(f"{name} must be float32, got {values.dtype}")
