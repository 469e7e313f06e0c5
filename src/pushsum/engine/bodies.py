"""Connects the bodies of the protocol's calls to the call layer, which treats them as bytes."""

from collections import Counter
from random import Random

from pushsum.accounts.state import ReplicaState
from pushsum.base.arrays import Buffer
from pushsum.base.constraints import compile_check
from pushsum.errors import ProtocolError
from pushsum.overlay.clock import Clock
from pushsum.overlay.connections import Connections
from pushsum.rpc.calls import Calls
from pushsum.serialization import DecodeError, Serializer
from pushsum.wire.messages.shares import CallBody

# The plan for a holder of 25,000 authors has 2 MB.
_MAX_HEADER_SIZE_BYTES = 4 << 20
# A mass takes at most 8 bytes a value and a header for each tensor.
_MAX_BYTES_PER_VALUE = 9
_MIN_PAYLOAD_LIMIT_BYTES = 32 << 20
# Manifests and the map of joins have a row for every peer that has ever joined. This is enough for 20 million.
_MAX_TABLE_SIZE_BYTES = 2 << 30
_SERIALIZER: Serializer[CallBody] = Serializer(CallBody, _MAX_HEADER_SIZE_BYTES)
_check_body = compile_check(CallBody)


def encode_body(body: CallBody) -> bytes:
    return b"".join(_SERIALIZER.encode(body))


def decode_body(data: Buffer, stripe_count: int) -> CallBody:
    """Return the body in `data`, or raise ProtocolError if it is malformed or out of range."""
    try:
        body = _SERIALIZER.decode(data)
    except DecodeError as error:
        raise ProtocolError(f"the body of a call is {error}") from error
    _check_body(body, stripe_count)
    return body


def create_calls(
    state: ReplicaState, peer_id: int, clock: Clock, connections: Connections, counters: Counter[str], rng: Random
) -> Calls[CallBody]:
    stripe_count = len(state.stripes)
    max_size_bytes = _MIN_PAYLOAD_LIMIT_BYTES + _MAX_BYTES_PER_VALUE * max(stripe.size for stripe in state.stripes)
    return Calls(
        clock,
        connections,
        rng,
        counters,
        peer_id,
        encode_body,
        lambda data: decode_body(data, stripe_count),
        max_size_bytes,
        max_table_size_bytes=_MAX_TABLE_SIZE_BYTES,
    )
