"""A few seeds of the searches over several nights."""

import pytest

from tests.training.night_search import NightSearch
from tests.training.outage_search import OutageSearch


@pytest.mark.parametrize("seed", range(8))
def test_nights_with_partitions_and_uninstalls_erase_and_repeat_no_step(monkeypatch, mixing, seed):
    NightSearch(monkeypatch, mixing, seed).run_nights()


@pytest.mark.parametrize("seed", [0, 1, 25])
def test_outages_over_several_nights_lose_no_training(monkeypatch, mixing, seed):
    OutageSearch(monkeypatch, mixing, seed).run_nights()
