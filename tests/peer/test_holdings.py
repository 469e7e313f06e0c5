import numpy as np
import pytest

from pushsum import InvalidInputError, read_holdings
from pushsum.storage.files import LocalDirectory
from pushsum.storage.store import Store
from tests.protocol.harness import create_swarm, stop_at


@pytest.mark.parametrize("step", ["Staged", "Commit", "Ack"])
def test_several_directories_count_a_share_in_flight_once(step, tmp_path):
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


def test_a_repeated_directory_is_refused(tmp_path):
    with pytest.raises(InvalidInputError, match="repeated"):
        read_holdings(tmp_path / "a", tmp_path / "b" / ".." / "a")
