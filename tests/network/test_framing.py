import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from pushsum.base.hosts import join_address
from pushsum.errors import InvalidInputError, ProtocolError
from pushsum.network.addresses import parse_address
from pushsum.network.framing import FRAME_HEADER, PREAMBLE, FrameReader, FrameWriter
from pushsum.network.shaping import Shaping, create_rate_limiter
from tests.fuzzing import fuzz_parser

MAX_FRAME_SIZE_BYTES = 200


def parse_pieces(pieces):
    reader, frames = FrameReader(MAX_FRAME_SIZE_BYTES), []
    for piece in pieces:
        while len(piece):
            buffer = reader.get_buffer()
            byte_count = min(len(buffer), len(piece))
            buffer[:byte_count], piece = piece[:byte_count], piece[byte_count:]
            if (frame := reader.advance(byte_count)) is not None:
                frames.append(bytes(frame))
            if reader.pending_size_bytes:
                assert reader.pending_size_bytes <= MAX_FRAME_SIZE_BYTES
                reader.allocate_frame()
    return frames


@settings(derandomize=True, deadline=None)
@given(st.lists(st.lists(st.binary(max_size=40), max_size=5).filter(any)), st.integers(1, 300))
def test_frames_survive_any_split(frames, piece_size_bytes):
    writer, pieces = FrameWriter(), []
    for parts in frames:
        writer.add_frame(parts)
    while writer.queued_bytes:
        pieces.append(writer.take_piece(piece_size_bytes))
    assert max(map(len, pieces)) <= piece_size_bytes
    assert parse_pieces(pieces) == [b"".join(parts) for parts in frames]


@settings(derandomize=True, deadline=None, max_examples=300)
@given(st.lists(st.binary(max_size=30) | st.integers(0, 300).map(FRAME_HEADER.pack)))
def test_arbitrary_input_is_parsed_exactly_or_refused(pieces):
    try:
        frames = parse_pieces([PREAMBLE, *pieces])
    except ProtocolError as error:
        assert "frame length" in str(error)
    else:
        assert b"".join(pieces).startswith(b"".join(FRAME_HEADER.pack(len(frame)) + frame for frame in frames))


def test_large_parts_are_not_copied():
    payload, writer = bytearray(1000), FrameWriter()
    writer.add_frame([payload])
    writer.take_piece(100)
    assert writer.take_piece(100).obj is payload


@pytest.mark.parametrize("address", ["127.0.0.1:1", "[::1]:65535", "[::]:7400", "[fe80::1%eth0]:80", "a-b.example:80"])
def test_addresses_round_trip(address):
    assert join_address(*parse_address(address)) == address


@pytest.mark.parametrize(
    "address", ["", "host", ":80", "host:", "host:0", "host:65536", "host:-1", "::1:80", "a b:80", "é:80", "h:²", 80]
)
def test_bad_addresses_are_refused(address):
    with pytest.raises(InvalidInputError, match="host:port"):
        parse_address(address)


@pytest.mark.parametrize(
    "arguments", [{"slowdown": 0.5}, {"slowdown": float("nan")}, {"bandwidth_bits_per_s": 0}, {"delay_s": -1}]
)
def test_bad_shaping_is_refused(arguments):
    with pytest.raises(InvalidInputError, match=next(iter(arguments))):
        Shaping(**arguments)


def test_slowdown_divides_bandwidth_and_idle_time_is_not_banked():
    limiter = create_rate_limiter(Shaping(slowdown=10, bandwidth_bits_per_s=80_000))
    assert limiter.reserve_bytes(1000, now=100) == pytest.approx(101, abs=0.02)
    assert limiter.reserve_bytes(2000, now=100) == pytest.approx(103, abs=0.02)
    assert limiter.reserve_bytes(1000, now=200) == pytest.approx(201, abs=0.02)


def test_fuzzed_streams_are_parsed_or_refused():
    stream = PREAMBLE + b"".join(FRAME_HEADER.pack(size) + bytes(size) for size in (1, 16, MAX_FRAME_SIZE_BYTES))
    fuzz_parser(lambda data: parse_pieces([data]), [stream], ProtocolError)


def test_fuzzed_addresses_are_parsed_or_refused():
    fuzz_parser(lambda data: parse_address(data.decode("latin-1")), [b"a.example:80", b"[::1]:7400"], InvalidInputError)
