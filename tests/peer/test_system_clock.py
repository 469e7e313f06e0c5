import runpy
import time

import pytest

from pushsum.peer import system_clock

MONOTONIC_ID, BOOTTIME_ID = 101, 102


def test_clock_counts_seconds():
    outer_start_s, start_s = time.monotonic(), system_clock.read_clock()
    time.sleep(0.05)
    assert 0.049 <= system_clock.read_clock() - start_s <= time.monotonic() - outer_start_s + 0.001


@pytest.mark.parametrize("has_boottime", [True, False], ids=["linux", "apple"])
def test_clock_counts_sleep_and_ignores_the_wall_clock(monkeypatch, has_boottime):
    readings_s = {MONOTONIC_ID: 10.0, BOOTTIME_ID: 20.0, time.CLOCK_REALTIME: 1.8e9}
    monkeypatch.setattr(time, "clock_gettime", readings_s.__getitem__)
    monkeypatch.setattr(time, "CLOCK_MONOTONIC", MONOTONIC_ID)
    monkeypatch.setattr(time, "CLOCK_BOOTTIME", BOOTTIME_ID, raising=False)
    if not has_boottime:
        monkeypatch.delattr(time, "CLOCK_BOOTTIME")
    # The module chooses its clock on import. A reload would change the clock of every other test.
    read_clock = runpy.run_path(system_clock.__file__)["read_clock"]
    start_s = read_clock()
    readings_s[BOOTTIME_ID if has_boottime else MONOTONIC_ID] += 3600
    readings_s[time.CLOCK_REALTIME] -= 86400
    assert read_clock() - start_s == 3600
