"""The frame file drops only torn tails, and reports every other kind of damage."""

import random

import pytest
import xxhash
from hypothesis import given, settings
from hypothesis import strategies as st

from pushsum.errors import CorruptDataError, StorageError
from pushsum.storage import frames as frames_module
from pushsum.storage.frames import FrameFile
from pushsum.testing.simulator.disk import SECTOR_SIZE, SimulatedDisk
from tests.fuzzing import fuzz_parser

# The last payload has whole sectors of zeros and a sector with one set bit, which resemble a torn write.
PAYLOADS = [b"snapshot", b"", bytes(range(256)), bytes(1100) + b"\x01" + bytes(600)]


def create_frame_file(disk):
    frames = FrameFile(disk.open_file("file", "create"), "file")
    frames.write_file_header()
    frames.file.sync()
    disk.sync_directory()
    return frames


def build_content(is_last_header_durable=True):
    disk = SimulatedDisk(random.Random(0))
    frames = create_frame_file(disk)
    for payload in PAYLOADS:
        previous_header = disk.get_contents()["file"][:32]
        frames.append_frame([payload])
        frames.sync()
    frames.trim_file()
    content = disk.get_contents()["file"]
    # Only release 0.3, whose header has no flags, acknowledges a frame before the header is durable.
    fields = previous_header[:24] + bytes(4)
    return content if is_last_header_durable else fields + xxhash.xxh32_digest(fields) + content[32:]


def read_payloads(content):
    frames = FrameFile(SimulatedDisk(random.Random(0), contents={"file": content}).open_file("file", "read"), "file")
    return [frames.file.read(frame.offset, frame.size) for frame in frames.scan_frames()]


@pytest.mark.parametrize("is_last_header_durable", [True, False])
def test_every_flipped_bit_is_corruption(is_last_header_durable):
    content = build_content(is_last_header_durable)
    assert read_payloads(content) == PAYLOADS
    for bit_index in range(8 * len(content)):
        damaged = bytearray(content)
        damaged[bit_index // 8] ^= 1 << bit_index % 8
        with pytest.raises(CorruptDataError):
            read_payloads(damaged)


def test_truncating_synced_data_is_corruption():
    content = build_content()
    for size in range(len(content)):
        with pytest.raises(CorruptDataError):
            read_payloads(content[:size])


def test_zeroing_the_last_synced_sector_is_corruption():
    content = build_content()
    with pytest.raises(CorruptDataError, match="synced data is missing"):
        read_payloads(content[:-SECTOR_SIZE] + bytes(SECTOR_SIZE))


@pytest.mark.parametrize("size", [1, 31, 32, 5000])
def test_garbage_after_the_last_frame_is_dropped(size):
    assert read_payloads(build_content() + random.Random(size).randbytes(size)) == PAYLOADS


def test_power_loss_keeps_all_synced_frames_and_a_prefix_of_the_rest():
    dropped_count = 0
    for seed in range(1000):
        rng = random.Random(seed)
        disk = SimulatedDisk(rng)
        frames = create_frame_file(disk)
        payloads = [rng.randbytes(rng.randrange(900)) + bytes(rng.randrange(900)) for _ in range(5)]
        synced_count = rng.randrange(5)
        for index, payload in enumerate(payloads):
            frames.append_frame([payload])
            if index < synced_count:
                frames.sync()
        disk.lose_power()
        recovered = read_payloads(disk.get_contents()["file"])
        assert recovered == payloads[: max(synced_count, len(recovered))]
        dropped_count += len(payloads) - len(recovered)
    assert dropped_count > 0


@pytest.mark.parametrize("version", [0, 5])
def test_unknown_format_version_is_refused_by_name(monkeypatch, version):
    with monkeypatch.context() as patch:
        patch.setattr(frames_module, "FORMAT_VERSION", version)
        content = build_content()
    with pytest.raises(StorageError, match=f"format version {version}; this pushsum reads 1 to 4"):
        read_payloads(content)


def test_foreign_file_is_refused_by_name():
    with pytest.raises(CorruptDataError, match=r"not a pushsum file.*SQLite"):
        read_payloads(b"SQLite format 3\0" + bytes(100))


@settings(derandomize=True, max_examples=300, deadline=None)
@given(st.lists(st.tuples(st.integers(0, 2400), st.integers(0, 64), st.binary(max_size=64)), max_size=4))
def test_fuzzed_file_is_refused_or_yields_the_synced_payloads(edits):
    content = bytearray(build_content())
    for offset, size, replacement in edits:
        content[offset : offset + size] = replacement
    try:
        payloads = read_payloads(content)
    except CorruptDataError:
        return
    assert payloads == PAYLOADS


def test_fuzzed_file_yields_every_synced_payload_or_is_refused():
    def parse(content):
        assert read_payloads(content) == PAYLOADS

    fuzz_parser(parse, [build_content()], StorageError)
