"""The modulo codec: exact decoding, bounded refinement, payload sizes and malformed input."""

import copy
import hashlib
from pathlib import Path

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from pushsum.codec import parity_code, repair_table
from pushsum.codec.lattice import (
    MAX_REFINEMENT_COUNT,
    Decoding,
    Lattice,
    apply_refinement,
    decode_points,
    encode_points,
    encode_refinement,
    quantize,
)
from pushsum.codec.packing import compute_packed_size
from pushsum.codec.random_bits import generate_random_words
from pushsum.errors import ProtocolError
from pushsum.serialization import Serializer
from tests.codec.codec_inputs import SCALES, SIZES, corrupt_bytes

pytestmark = pytest.mark.filterwarnings("error")


def round_trip(annotation, value):
    serializer = Serializer(annotation)
    return serializer.decode(bytearray().join(serializer.encode(value)))


def transfer(values, reference, bounds, steps, distances, seed=0):
    """Return the points, the bits a value in both directions and the refinement count, checking every stage."""
    lattice = round_trip(Lattice, quantize(values, bounds, np.array(steps, float), seed))
    payload = encode_points(lattice, bounds, np.array(distances, float))
    decoding = decode_points(payload, reference, bounds)
    byte_count, refinement_count = len(payload), 0
    while decoding.request:
        assert np.isfinite(decoding.points).all()
        decoding = round_trip(Decoding, decoding)
        refinement = encode_refinement(lattice, bounds, decoding.request)
        byte_count += len(decoding.request) + len(refinement)
        refinement_count += 1
        apply_refinement(decoding, refinement, bounds)
    assert refinement_count <= MAX_REFINEMENT_COUNT
    assert decoding.points.tobytes() == lattice.points.tobytes()
    assert np.isfinite(decoding.points).all()
    return decoding.points, 8 * byte_count / len(values), refinement_count


@settings(max_examples=300, derandomize=True, deadline=None)
@given(
    st.lists(
        st.tuples(SIZES, SCALES, SCALES, SCALES, SCALES),
        min_size=1,
        max_size=4,
    ),
    st.integers(0, 2**64),
)
def test_any_scales_decode_exactly(segments, seed):
    rng = np.random.default_rng(seed)
    sizes, scales, differences, steps, distances = map(np.array, zip(*segments, strict=True))
    values = rng.normal(size=sizes.sum()) * scales.repeat(sizes)
    reference = values + rng.standard_t(3, size=len(values)) * differences.repeat(sizes)
    bounds = (0, *sizes.cumsum().tolist())
    points, _, _ = transfer(values, reference, bounds, steps, distances, seed)
    tolerances = (0.51 * steps + 4e-6 * scales + 1e-30).repeat(sizes)
    assert (np.abs(points - values.clip(-(2.0**127), 2.0**127)) <= tolerances).all()


@pytest.mark.parametrize(
    ("size", "spread", "max_bits"),
    [(300_000, 2, 3.77), (150_000, 5, 5.06), (150_000, 30, 7.68), (150_000, 0.5, 2.1), (10_000, 2, 3.95), (64, 2, 13)],
)
def test_normal_differences_need_few_bits_and_no_refinement(size, spread, max_bits):
    rng = np.random.default_rng(1)
    values = rng.normal(size=size)
    _, bits, refinement_count = transfer(values, values + rng.normal(0, 0.01, size), (0, size), [0.01 / spread], [0.01])
    assert bits < max_bits
    assert refinement_count == 0


@pytest.mark.parametrize(("kind", "max_bits"), [("heavy", 4.38), ("sparse", 4.2), ("outliers", 3.95)])
def test_uneven_differences_stay_cheap(kind, max_bits):
    rng = np.random.default_rng(2)
    values, differences = rng.normal(size=(2, 512, 256))
    if kind == "heavy":
        differences = rng.standard_t(3, differences.shape)
    elif kind == "sparse":
        differences *= rng.random((512, 1)) < 0.05
    else:
        differences[::50, 7] = 40
    distance = differences.std()
    _, bits, refinement_count = transfer(
        values.ravel(), (values + differences).ravel(), (0, values.size), [distance / 2], [distance]
    )
    assert bits < max_bits
    assert refinement_count <= 2


@pytest.mark.parametrize(("factor", "max_bits"), [(0, 5), (0.7, 5), (0.05, 5), (100, 10.5)])
def test_wrong_distance_costs_only_bits(factor, max_bits):
    values, differences = np.random.default_rng(3).normal(size=(2, 100_000))
    assert transfer(values, values + differences, (0, len(values)), [0.5], [factor])[1] < max_bits


@pytest.mark.parametrize("scale", [0, 1])
def test_identical_segment_with_zero_step_is_exact_and_free(scale):
    values = np.random.default_rng(4).normal(size=200_000) * scale
    points, bits, refinement_count = transfer(values, values, (0, 1000, len(values)), [0, 0], [0, 0])
    assert np.array_equal(points, values.astype(np.float32))
    assert (bits < 0.01, refinement_count) == (True, 0)


def test_zero_step_survives_a_few_changed_values():
    values = np.random.default_rng(5).normal(size=100_000)
    reference = values.copy()
    reference[::20_000] *= -2
    points, bits, _ = transfer(values, reference, (0, len(values)), [0], [0])
    assert np.array_equal(points, values.astype(np.float32))
    assert bits < 2


def test_dither_makes_rounding_unbiased():
    values = np.array([0.1, 0.3, -0.45])
    points = [quantize(values, (0, 3), np.ones(1), seed).points for seed in range(2000)]
    assert np.abs(np.mean(points, axis=0) - values).max() < 0.03


def test_points_are_identical_on_every_platform():
    values = generate_random_words("values", 5000) / 7.0 - 4000
    lattice = quantize(values, (0, 100, 3000, 5000), np.array([0, 1e-20, 0.37]), 11)
    assert hashlib.sha256(lattice.points.tobytes()).hexdigest()[:16] == "eb2b6af740feb623"


@pytest.mark.parametrize("size", [40, 3000, 34_000])
def test_corrupt_messages_raise_protocol_error_or_decode_correctly(size):
    rng = np.random.default_rng(size)
    bounds = (0, 5, size // 2, size)
    values = rng.normal(size=size)
    reference = values + rng.normal(size=size) * np.linspace(0, 9, size)
    lattice = quantize(values, bounds, np.array([0, 0.3, 0.5]), 1)
    payload = encode_points(lattice, bounds, np.array([0, 1.0, 1.0]))
    error_count = 0
    for attempt in range(300):
        target, decoding, before = attempt % 3, None, None
        try:
            decoding = decode_points(corrupt_bytes(payload, rng) if target == 0 else payload, reference, bounds)
            while decoding.request:
                before = copy.deepcopy(decoding)
                request = corrupt_bytes(decoding.request, rng) if target == 1 else decoding.request
                refinement = encode_refinement(lattice, bounds, request)
                apply_refinement(decoding, corrupt_bytes(refinement, rng) if target == 2 else refinement, bounds)
                assert np.isfinite(decoding.points).all()
            assert decoding.points.tobytes() == lattice.points.tobytes()
        except ProtocolError:
            error_count += 1
            if before:
                assert (decoding.request, decoding.points.tobytes()) == (before.request, before.points.tobytes())
    assert error_count > 100


def test_refinement_of_a_finished_decoding_is_refused():
    values = np.arange(8.0)
    payload = encode_points(quantize(values, (0, 8), np.ones(1), 0), (0, 8), np.ones(1))
    with pytest.raises(ProtocolError):
        apply_refinement(decode_points(payload, values, (0, 8)), b"\1", (0, 8))


def test_payload_with_parity_checks_from_an_earlier_release_needs_no_refinement():
    # The stream of RandomState is the same in every NumPy release.
    values, differences = np.random.RandomState(0).normal(size=(2, 9000))
    payload = Path(__file__).with_name("parity_payload.bin").read_bytes()
    decoding = decode_points(payload, values + differences, (0, 9000))
    assert decoding.request == b""
    assert decoding.points.tobytes() == quantize(values, (0, 9000), np.array([0.5]), 0).points.tobytes()


def test_decoding_is_identical_on_every_platform():
    """A pseudorandom payload fails its hash, so the decoder's choices all show."""
    words = generate_random_words("payload", 8000)
    fields = np.array([9], "<i4").tobytes() + np.array([600, 12], "<u2").tobytes()
    header = bytes(2) + np.float32(0.5).tobytes() + bytes(16) + fields
    size = compute_packed_size(9000, 9) + -(-parity_code.count_checks(600) // 8) + 2 * repair_table.count_cells(12)
    decoding = decode_points(header + words.tobytes()[:size], generate_random_words("y", 9000) / 999.0, (0, 9000))
    assert hashlib.sha256(decoding.points.tobytes() + decoding.request).hexdigest()[:16] == "f9a63dae1866366e"
