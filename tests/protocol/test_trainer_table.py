"""What an owner passes on of its trainers."""

import math
from dataclasses import replace

import numpy as np
import pytest

from pushsum.accounts.branches import Progress
from pushsum.accounts.manifest import Manifest
from pushsum.accounts.sums import Lane
from pushsum.base.contacts import Contact
from pushsum.base.saved_clock import SavedClock
from pushsum.errors import ProtocolError
from pushsum.overlay.clock import Clock
from pushsum.progress.trainer_table import TrainerTable, TrainerTotals
from pushsum.settings import SwarmSettings
from pushsum.wire.messages.collections import Capability, UploadKind
from pushsum.wire.messages.offers import Announcement, Offerer

SETTINGS, PROGRESS = SwarmSettings(), Progress({})


def create_table():
    """Return a clock, and a table with one trainer of the weight 3 that counts as silent after 2.5 rounds."""
    clock = Clock(SavedClock(), SETTINGS, 0.0, 0.0)
    table, offerer = TrainerTable(clock), Offerer(Contact(1, 1, None), Capability.REACHABLE, 0, False)
    offer = offerer.create_offer(0, Manifest(), UploadKind(Lane.STEP), has_update=True)
    table.record_offer(replace(offer, announcement=Announcement(3.0, True, False, 1)), PROGRESS, clock.period_s / 2)
    return clock, table


def test_transfers_restart_no_timer_of_a_silent_trainer():
    (clock, table), totals, is_listed = create_table(), [], []
    for _ in range(SETTINGS.staleness_limit_rounds + 2):
        clock.set_time(clock.now + clock.period_s)
        data, table = table.encode_pending(PROGRESS), TrainerTable(clock)
        table.merge_pending(data, 0.0)
        totals.append(table.compute_totals())
        is_listed.append(bool(data))
    assert totals == [TrainerTotals(1, 1, 3.0)] * 2 + [TrainerTotals(0, 0, 0.0)] * (len(totals) - 2)
    assert is_listed == [True] * (SETTINGS.staleness_limit_rounds - 1) + [False] * 3


@pytest.mark.parametrize("remaining_s", [math.nan, math.inf, 1e30])
def test_a_transferred_trainer_cannot_stay_responsive(remaining_s):
    clock, table = create_table()
    data = table.encode_pending(PROGRESS)
    data, table = data[:20] + np.float32(remaining_s).tobytes() + data[24:], TrainerTable(clock)
    if math.isfinite(remaining_s):
        table.merge_pending(data, 0.0)
        assert table.compute_totals().count == 1
    else:
        with pytest.raises(ProtocolError, match="remaining_s"):
            table.merge_pending(data, 0.0)
    clock.set_time(2 * clock.period_s)
    assert table.compute_totals().count == 0


def record_announcement(table, peer_id, announcement):
    offerer = Offerer(Contact(peer_id, 1, None), Capability.REACHABLE, 0, False)
    offer = offerer.create_offer(0, Manifest(), UploadKind(Lane.STEP), has_update=True)
    table.record_offer(replace(offer, announcement=announcement), PROGRESS, 5.0)


def test_offers_after_a_restart_of_all_trainers_read_no_other_rows(monkeypatch):
    table, announcement = TrainerTable(Clock(SavedClock(), SETTINGS, 0.0, 0.0)), Announcement(3.0, True, False, 1)
    with monkeypatch.context() as patch:
        patch.setattr(table, "_read_rows", lambda: pytest.fail("an offer has read all rows"))
        for peer_id in (1, 2, 1):
            record_announcement(table, peer_id, replace(announcement, is_new=True))
        for peer_id in range(3, 13):
            record_announcement(table, peer_id, replace(announcement, previous_weight=100.0))
    assert table.take_pending_weight(PROGRESS) == 100 + 2 * 3
