import numpy as np
import pytest

from pushsum import InvalidInputError, read_holdings
from pushsum.peer import holdings
from pushsum.storage.store import STATE_NAME
from tests.protocol.support import create_swarm, find_non_owner, submit_update, wait_for_delivery


@pytest.mark.parametrize("kind", ["upload", "block"])
@pytest.mark.parametrize("delay_s", [0.0, 0.04, 1.0], ids=["sent", "received", "settled"])
@pytest.mark.parametrize("thread_count", [1, 2])
def test_several_directories_count_an_update_in_flight_once(kind, delay_s, thread_count, tmp_path, monkeypatch):
    monkeypatch.setattr(holdings, "count_replay_threads", lambda directories: thread_count)
    swarm = create_swarm("ab", stripe_count=1)
    submit_update(swarm, find_non_owner(swarm), 4.0)
    wait_for_delivery(swarm, kind, is_lost=False)
    swarm.scheduler.run_for(delay_s)
    for name, device in swarm.devices.items():
        (tmp_path / name).mkdir()
        for file_name, data in device.disk.get_contents().items():
            (tmp_path / name / file_name).write_bytes(data)
    total = read_holdings(tmp_path / "a", tmp_path / "b")
    assert total.weight == 2.0
    np.testing.assert_allclose(total.mass["w"], 6.0, rtol=0, atol=1e-12)


@pytest.mark.parametrize(("size_bytes", "expected_count"), [(2**20, 1), (2**25, 8), (2**30, 4), (2**33, 1)])
def test_only_large_files_are_replayed_in_threads(size_bytes, expected_count, tmp_path, monkeypatch):
    monkeypatch.setattr(holdings, "count_usable_cores", lambda: 8)
    with open(tmp_path / STATE_NAME, "wb") as file:
        file.truncate(size_bytes)
    assert holdings.count_replay_threads([tmp_path / "missing", tmp_path]) == expected_count


def test_a_repeated_directory_is_refused(tmp_path):
    with pytest.raises(InvalidInputError, match="repeated"):
        read_holdings(tmp_path / "a", tmp_path / "b" / ".." / "a")
