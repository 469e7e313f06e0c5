import contextlib
import json
import struct

import numpy as np
import pytest
import safetensors
import safetensors.numpy
from hypothesis import given, settings
from hypothesis import strategies as st

from pushsum.errors import InvalidInputError
from pushsum.tensors.safetensors_io import decode_safetensors, encode_safetensors, read_safetensors, write_safetensors
from pushsum.tensors.schema import DTYPE_CODES, resolve_dtype
from tests.fuzzing import fuzz_parser, limit_memory

TENSORS = {name: np.arange(3).astype(resolve_dtype(name)) for name in DTYPE_CODES} | {
    "scalar": np.array(1.5),
    "empty": np.zeros((0, 3), np.float32),
    "größe": np.ones((2, 2), np.float32),
}


def assert_tensors_equal(actual, expected):
    assert actual.keys() == expected.keys()
    for name, array in expected.items():
        assert (actual[name].dtype, actual[name].shape) == (array.dtype, array.shape)
        assert np.array_equal(actual[name], array)


def build_file(header, body=b""):
    encoded_header = header if isinstance(header, bytes) else json.dumps(header).encode()
    return struct.pack("<Q", len(encoded_header)) + encoded_header + body


def test_reference_library_reads_our_files(tmp_path):
    path = tmp_path / "model.safetensors"
    write_safetensors(path, TENSORS, {"round_index": "3"})
    assert_tensors_equal(safetensors.numpy.load_file(path), TENSORS)
    with safetensors.safe_open(path, "np") as file:
        assert file.metadata() == {"round_index": "3"}
    assert path.stat().st_mode & 0o777 == 0o600


def test_reads_files_of_the_reference_library(tmp_path):
    safetensors.numpy.save_file(TENSORS, tmp_path / "model.safetensors", {"format": "pt"})
    tensors = read_safetensors(tmp_path / "model.safetensors")
    assert_tensors_equal(tensors, TENSORS)
    assert all(array.flags.writeable for array in tensors.values())


def test_non_contiguous_and_big_endian_arrays_are_normalized():
    values = np.arange(6, dtype=np.float32).reshape(2, 3)
    tensors, _ = decode_safetensors(b"".join(encode_safetensors({"a": values.T, "b": values.astype(">f4")})))
    assert_tensors_equal(tensors, {"a": values.T, "b": values})


def test_neither_direction_copies():
    values = np.ones(8)
    buffers = encode_safetensors({"a": values})
    assert np.shares_memory(np.frombuffer(buffers[1]), values)
    data = bytearray(b"".join(buffers))
    assert np.shares_memory(decode_safetensors(data)[0]["a"], np.frombuffer(data, np.uint8))


@pytest.mark.parametrize(
    ("data", "message"),
    [
        (b"", "at least 8 bytes"),
        (b"PK\x03\x04 a zip archive", "another format"),
        (build_file([]), "not a JSON object"),
        (build_file(b'{"a":1,"a":2}'), "repeats a key"),
        (build_file(b"[" * 100_000), "recursion"),
        (build_file({"__metadata__": {"a": 1}}), "strings to strings"),
        (build_file({"a": {"dtype": "F32"}}), "needs a dtype"),
        (build_file({"a": {"dtype": "F32", "shape": [-1], "data_offsets": [0, 4]}}, bytes(4)), "needs a dtype"),
        (build_file({"a": {"dtype": "C64", "shape": [1], "data_offsets": [0, 8]}}, bytes(8)), "dtype C64"),
        (build_file({"a": {"dtype": "F32", "shape": [2], "data_offsets": [0, 8]}}, bytes(4)), "data at 4"),
        (build_file({"a": {"dtype": "F32", "shape": [1], "data_offsets": [4, 8]}}, bytes(8)), "ends at 0"),
        (build_file({"a": {"dtype": "F32", "shape": [1], "data_offsets": [0, 4]}}, bytes(8)), "4 bytes follow"),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_malformed_data_is_refused(data, message):
    with pytest.raises(InvalidInputError, match=message):
        decode_safetensors(data)


@settings(derandomize=True, deadline=None, max_examples=300)
@given(st.integers(0, 900), st.binary(min_size=1, max_size=3))
def test_corrupted_data_is_refused_or_keeps_its_size(offset, patch):
    data = bytearray(b"".join(encode_safetensors(TENSORS)))
    data[offset : offset + len(patch)] = patch
    with contextlib.suppress(InvalidInputError):
        tensors, _ = decode_safetensors(data)
        assert sum(array.nbytes for array in tensors.values()) == sum(array.nbytes for array in TENSORS.values())


def test_missing_file_is_named(tmp_path):
    with pytest.raises(InvalidInputError, match=r"absent\.safetensors"):
        read_safetensors(tmp_path / "absent.safetensors")


def add_header_length(header):
    return len(header).to_bytes(8, "little") + header


@pytest.mark.parametrize("start", [b"PK\3\4 a zip file", b"", add_header_length(b"{}")])
def test_large_file_in_another_format_is_refused_without_being_read(tmp_path, start):
    with open(tmp_path / "model", "wb") as file:
        file.write(start)
        file.truncate(3 * 10**9)
    with limit_memory(), pytest.raises(InvalidInputError, match="invalid safetensors data"):
        read_safetensors(tmp_path / "model")


def test_header_with_millions_of_values_is_refused_before_it_is_parsed():
    data = add_header_length(b'{"a\\\\":[' + b"[]," * 2_000_000 + b'""]}')
    with limit_memory(), pytest.raises(InvalidInputError, match="JSON values"):
        decode_safetensors(data)


def test_metadata_may_hold_a_large_json_document():
    metadata = {"vocabulary": '["a",' * 500_000}
    assert decode_safetensors(b"".join(encode_safetensors({}, metadata)))[1] == metadata


def test_fuzzed_data_is_decoded_or_refused():
    tensors = {"a": np.ones((2, 3), np.float32), "b": np.ones((0, 2), np.int64), "c": np.ones((), bool)}
    head, *buffers = encode_safetensors(tensors, {"key": "value"})
    body = b"".join(buffers)
    fuzz_parser(decode_safetensors, [head + body], InvalidInputError)
    fuzz_parser(lambda header: decode_safetensors(add_header_length(header) + body), [head[8:]], InvalidInputError)
