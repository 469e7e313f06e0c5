"""An old directory whose checksums are right, but whose contents are not, raises CorruptDataError."""

import random

import numpy as np
import pytest

from pushsum.errors import CorruptDataError
from pushsum.storage.frames import FrameFile
from pushsum.storage.migrations.format2.state import SNAPSHOT_SERIALIZER
from pushsum.storage.migrations.migrate import replay_format2
from pushsum.storage.store import STATE_NAME
from pushsum.testing.simulator.disk import SimulatedDisk
from tests.storage.support import compute_holdings, recover_state, replay_log
from tests.upgrade.support import load_fixture


def create_disk(damage_state):
    original = load_fixture("1d0bd08-groups-load")[0]["a"]
    state = replay_log(replay_format2, original)
    damage_state(state)
    disk = SimulatedDisk(random.Random(0), contents=original.get_contents())
    log = FrameFile(disk.open_file(STATE_NAME, "create"), STATE_NAME)
    log.version = 2
    log.append_frame(SNAPSHOT_SERIALIZER.encode(state))
    log.sync()
    return disk


@pytest.mark.parametrize("field_name", ["pending", "sums", "provisional_mass"])
def test_a_mass_of_the_wrong_size_is_refused_and_the_state_file_is_unchanged(field_name):
    disk = create_disk(lambda state: getattr(state.holding, field_name).update({0: np.ones(3)}))
    data = disk.get_contents()[STATE_NAME]
    with pytest.raises(CorruptDataError, match=STATE_NAME):
        recover_state(disk)
    assert disk.get_contents()[STATE_NAME] == data


def test_reading_the_holdings_of_such_a_directory_raises_the_same_error():
    with pytest.raises(CorruptDataError, match=STATE_NAME):
        compute_holdings([create_disk(lambda state: state.holding.sums.update({0: np.ones(3)}))])
