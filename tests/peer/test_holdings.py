import numpy as np
import pytest

from pushsum import InvalidInputError, read_holdings
from pushsum.peer import holdings
from pushsum.storage.files import LocalDirectory
from pushsum.storage.store import STATE_NAME, Store
from tests.protocol.harness import create_swarm, stop_at


@pytest.mark.parametrize("step", ["Staged", "Commit", "Ack"])
@pytest.mark.parametrize("thread_count", [1, 2])
def test_several_directories_count_a_share_in_flight_once(step, thread_count, tmp_path, monkeypatch):
    monkeypatch.setattr(holdings, "count_replay_threads", lambda directories: thread_count)
    swarm = create_swarm("ab")
    stop_at(swarm, step)
    for name, disk in swarm.disks.items():
        store = Store(LocalDirectory(tmp_path / name))
        store.recover()
        store.create(disk.read_state())
        store.close()
    total = read_holdings(tmp_path / "a", tmp_path / "b")
    assert total.weight == 3.0
    expected_mass = sum(weight * model for weight, model in swarm.contributions.values())
    np.testing.assert_allclose(total.mass["w"], expected_mass, rtol=0, atol=1e-12)


@pytest.mark.parametrize(("size_bytes", "expected_count"), [(2**20, 1), (2**25, 8), (2**30, 4), (2**33, 1)])
def test_only_large_files_are_replayed_in_threads(size_bytes, expected_count, tmp_path, monkeypatch):
    monkeypatch.setattr(holdings, "count_usable_cores", lambda: 8)
    with open(tmp_path / STATE_NAME, "wb") as file:
        file.truncate(size_bytes)
    assert holdings.count_replay_threads([tmp_path / "missing", tmp_path]) == expected_count


def test_a_repeated_directory_is_refused(tmp_path):
    with pytest.raises(InvalidInputError, match="repeated"):
        read_holdings(tmp_path / "a", tmp_path / "b" / ".." / "a")
