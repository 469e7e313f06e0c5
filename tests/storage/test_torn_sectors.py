"""Power loss alone leaves a frame file readable, however sparse the unsynced payload is."""

import random

import pytest

from pushsum.errors import StorageError
from pushsum.testing.simulator.disk import SimulatedDisk
from tests.storage.test_frames import create_frame_file, read_payloads


@pytest.mark.parametrize("part_size", [600, 7000])
def test_the_loss_of_a_sector_with_one_nonzero_byte_is_not_corruption(part_size):
    for seed in range(400):
        rng = random.Random(seed)
        disk, synced = SimulatedDisk(rng), rng.randbytes(rng.randrange(600))
        frames = create_frame_file(disk)
        frames.append_frame([synced])
        frames.sync()
        parts = [bytearray(part_size + rng.randrange(512)) for _ in range(3)]
        rng.choice(parts)[rng.randrange(-600, 600)] = rng.choice([1, 64, 255])
        frames.append_frame(parts)
        disk.lose_power()
        assert read_payloads(disk.get_contents()["file"]) in ([synced], [synced, b"".join(parts)])


def test_zeroed_bytes_in_the_last_synced_frame_are_reported_after_power_loss():
    for seed in range(20):
        disk, payload = SimulatedDisk(random.Random(seed)), b"x" * 2000
        frames = create_frame_file(disk)
        frames.append_frame([payload])
        frames.sync()
        disk.lose_power()
        contents = bytearray(disk.get_contents()["file"])
        sector_start = (contents.index(payload) // 512 + 1) * 512
        contents[sector_start : sector_start + 512] = bytes(512)
        with pytest.raises(StorageError):
            read_payloads(bytes(contents))


@pytest.mark.parametrize("offset", [0, 8, 512, 1536])
def test_an_unsynced_frame_whose_sector_has_other_data_is_dropped(offset):
    disk = SimulatedDisk(random.Random(0))
    frames = create_frame_file(disk)
    frames.append_frame([b"synced"])
    frames.sync()
    start = frames.size + offset
    frames.append_frame([bytes(2500)])
    contents = bytearray(disk.get_contents()["file"])
    contents[start : start + 512] = b"y" * 512
    assert read_payloads(bytes(contents)) == [b"synced"]
