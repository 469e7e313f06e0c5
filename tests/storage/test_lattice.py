"""The decoder of the lattice code, on messages from the encoder of release 0.4."""

import copy
import hashlib
from pathlib import Path

import numpy as np
import pytest

from pushsum.codec.packing import compute_packed_size
from pushsum.codec.random_bits import generate_random_words
from pushsum.errors import ProtocolError
from pushsum.serialization import Serializer
from pushsum.storage.migrations.lattice import parity_code, repair_table
from pushsum.storage.migrations.lattice.decoder import Decoding, apply_refinement, decode_points, quantize
from tests.fuzzing import fuzz_parser

pytestmark = pytest.mark.filterwarnings("error")

MESSAGES = dict(np.load(Path(__file__).with_name("lattice_messages.npz")))
# The size and the steps of each transfer in MESSAGES.
TRANSFERS = {
    "short": (40, [0, 0.3, 0.5]),
    "matched": (3000, [0.3, 0.3, 0.5]),
    "underestimated": (9000, [0, 0.3, 0.5]),
    "unknown": (3000, [0, 1e-4, 1e-4]),
    "frames": (270_000, [8.0, 8.0, 8.0]),
}


def load_transfer(name):
    """Return the payload and its refinements, the receiver's reference, the bounds, and the sender's points."""
    size, steps = TRANSFERS[name]
    # The stream of RandomState is the same in every NumPy release.
    values, differences = np.random.RandomState(size).normal(size=(2, size))
    messages = [data.tobytes() for key, data in sorted(MESSAGES.items()) if key.startswith(name)]
    bounds = 0, 5, size // 2, size
    points = quantize(values, bounds, np.array(steps), 1)
    return messages, values + differences * np.linspace(0, 3, size) ** 3, bounds, points


@pytest.mark.parametrize("name", TRANSFERS)
def test_a_logged_transfer_decodes_to_the_points_of_its_sender(name):
    (payload, *refinements), reference, bounds, points = load_transfer(name)
    decoding, serializer = decode_points(payload, reference, bounds), Serializer(Decoding)
    for refinement in refinements:
        decoding = serializer.decode(bytearray().join(serializer.encode(decoding)))
        apply_refinement(decoding, refinement, bounds)
    assert (decoding.request, decoding.points.tobytes()) == (b"", points.tobytes())
    with pytest.raises(ProtocolError):
        apply_refinement(decoding, b"\1", bounds)


@pytest.mark.parametrize("name", ["short", "underestimated"])
def test_a_corrupt_message_is_refused_or_gives_finite_points(name):
    (payload, refinement, *_), reference, bounds, points = load_transfer(name)
    first = decode_points(payload, reference, bounds)

    def check_decoding(decoding):
        assert np.isfinite(decoding.points).all()
        assert decoding.request or decoding.points.tobytes() == points.tobytes()

    def parse_refinement(data):
        apply_refinement(decoding := copy.deepcopy(first), data, bounds)
        check_decoding(decoding)

    fuzz_parser(
        lambda data: check_decoding(decode_points(data, reference, bounds)), [payload], ProtocolError, case_count=200
    )
    fuzz_parser(parse_refinement, [refinement], ProtocolError, case_count=200)


def test_points_are_identical_on_every_platform():
    values = generate_random_words("values", 5000) / 7.0 - 4000
    points = quantize(values, (0, 100, 3000, 5000), np.array([0, 1e-20, 0.37]), 11)
    assert hashlib.sha256(points.tobytes()).hexdigest()[:16] == "eb2b6af740feb623"


def test_payload_with_parity_checks_from_an_earlier_release_needs_no_refinement():
    values, differences = np.random.RandomState(0).normal(size=(2, 9000))
    payload = Path(__file__).with_name("parity_payload.bin").read_bytes()
    decoding = decode_points(payload, values + differences, (0, 9000))
    assert decoding.request == b""
    assert decoding.points.tobytes() == quantize(values, (0, 9000), np.array([0.5]), 0).tobytes()


def test_decoding_is_identical_on_every_platform():
    """A pseudorandom payload fails its hash, so the decoder's choices all show."""
    words = generate_random_words("payload", 8000)
    fields = np.array([9], "<i4").tobytes() + np.array([600, 12], "<u2").tobytes()
    header = bytes(2) + np.float32(0.5).tobytes() + bytes(16) + fields
    size = compute_packed_size(9000, 9) + -(-parity_code.count_checks(600) // 8) + 2 * repair_table.count_cells(12)
    decoding = decode_points(header + words.tobytes()[:size], generate_random_words("y", 9000) / 999.0, (0, 9000))
    assert hashlib.sha256(decoding.points.tobytes()).hexdigest()[:16] == "9db92159f2765f10"
