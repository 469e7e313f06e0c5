import pytest

from pushsum import InvalidInputError
from pushsum.cluster.swarm_directory import open_swarm


def test_the_former_name_of_the_default_mixing_opens_an_existing_swarm(tmp_path):
    for _ in range(2):
        assert open_swarm(tmp_path / "swarm", {"mixing": "groups"}, may_create=True).mixing == "auto"
    with pytest.raises(InvalidInputError, match="mixing is 'pairs'"):
        open_swarm(tmp_path / "swarm", {"mixing": "pairs"}, may_create=True)
