import ml_dtypes
import numpy as np
import pytest

from pushsum.errors import InvalidInputError
from pushsum.serialization import Serializer
from pushsum.tensors.schema import DTYPE_CODES, MAX_TENSOR_COUNT, TensorSchema, resolve_dtype

pytestmark = pytest.mark.filterwarnings("error")


@pytest.mark.parametrize("dtype_name", DTYPE_CODES)
def test_round_trip_preserves_values_shapes_and_dtypes(dtype_name):
    values = np.arange(24).reshape(4, 6).astype(resolve_dtype(dtype_name))
    tensors = {"transposed": values.T, "strided": values[::2, ::3], "scalar": values[1, 1, ...], "empty": values[:0]}
    schema = TensorSchema.from_tensors(tensors)
    flat = schema.flatten(tensors)
    for name, array in schema.unflatten(flat).items():
        assert isinstance(array, np.ndarray)
        assert (array.dtype, array.shape) == (tensors[name].dtype, tensors[name].shape)
        assert np.array_equal(array, tensors[name])
        assert not np.shares_memory(array, flat)
    assert schema.bounds == (0, 1, 5, 29)


@pytest.mark.parametrize(
    ("dtype", "expected_dtype"),
    [(ml_dtypes.bfloat16, "f4"), ("f2", "f4"), (">f4", "f4"), ("i2", "f4"), ("?", "f4"), ("i4", "f8"), ("f8", "f8")],
)
def test_flatten_uses_float32_only_when_lossless(dtype, expected_dtype):
    schema = TensorSchema.from_tensors({"a": np.zeros(2, np.float32)})
    assert schema.flatten({"a": np.ones(2, dtype)}).dtype == expected_dtype


@pytest.mark.parametrize("flat_dtype", [np.float32, np.float64])
@pytest.mark.parametrize(
    ("dtype", "expected"),
    [
        (np.bool_, [False, False, True, True, True]),
        (np.uint8, [0, 0, 1, 2, 255]),
        (np.int32, [-(2**31), 0, 1, 2, 2**31 - 1]),
        (np.int64, [-(2**63), 0, 1, 2, 2**63 - 1024]),
        (np.float16, [-65504, 0.25, 0.75, 2.5, 65504]),
    ],
)
def test_unflatten_rounds_and_clips(flat_dtype, dtype, expected):
    schema = TensorSchema.from_tensors({"a": np.zeros(5, dtype)})
    assert schema.unflatten(np.array([-1e30, 0.25, 0.75, 2.5, 1e30], flat_dtype))["a"].tolist() == expected


@pytest.mark.parametrize(
    ("tensors", "message"),
    [
        ({"a": np.zeros(2)}, "missing tensors 'b'"),
        ({"a": np.zeros(2), "b": 0.0, "c": 0.0}, "unexpected tensors 'c'"),
        ({"a": np.zeros((2, 1)), "b": 0.0}, r"'a' has shape \(2, 1\), expected \(2,\)"),
        ({"a": [1.0, np.nan], "b": 0.0}, "'a' contains nan"),
        ({"a": [1.0, 2.0], "b": -np.inf}, "'b' contains -inf"),
        ({"a": [1.0, 2e30], "b": 0.0}, r"'a' contains 2e\+30"),
        ({"a": np.zeros(2, complex), "b": 0.0}, "dtype complex128"),
        ({"a": [[1.0], 2.0], "b": 0.0}, "cannot be converted"),
        ({"a": np.zeros(2), 1: 0.0}, "tensor name"),
        ([np.zeros(2)], "must be a dict"),
    ],
)
def test_flatten_names_the_invalid_input(tensors, message):
    schema = TensorSchema.from_tensors({"a": np.zeros(2), "b": np.zeros(())})
    with pytest.raises(InvalidInputError, match=message):
        schema.flatten(tensors)


@pytest.mark.parametrize(
    "tensors",
    [{}, {"a": np.zeros(0)}, {"__metadata__": 1.0}, dict.fromkeys(map(str, range(MAX_TENSOR_COUNT + 1)), 1.0)],
)
def test_invalid_models_are_refused(tensors):
    with pytest.raises(InvalidInputError):
        TensorSchema.from_tensors(tensors)


def test_fingerprint_survives_serialization_and_depends_on_dtype():
    schema = TensorSchema.from_tensors({"b": np.zeros(2), "a": np.zeros((1, 3))})
    serializer = Serializer(TensorSchema)
    decoded = serializer.decode(b"".join(serializer.encode(schema)))
    other = TensorSchema.from_tensors({"b": np.zeros(2, np.float32), "a": np.zeros((1, 3))})
    assert decoded.fingerprint == schema.fingerprint != other.fingerprint
    assert schema.describe_difference(decoded) == ""
    assert schema.describe_difference(other) == "tensor 'b' has dtype float32, expected float64"


@pytest.mark.parametrize(("names", "is_aliased"), [("ab", True), ("ba", False)])
def test_flatten_aliases_a_buffer_only_if_it_holds_the_flat_vector(names, is_aliased):
    values = np.arange(10, dtype=np.float32)
    tensors = dict(zip(names, (values[2:6].reshape(2, 2), values[6:]), strict=True))
    schema = TensorSchema.from_tensors(tensors)
    flat = schema.flatten(tensors, values.view(np.uint8).data)
    assert np.array_equal(flat, schema.flatten(tensors))
    assert np.shares_memory(flat, values) == is_aliased
