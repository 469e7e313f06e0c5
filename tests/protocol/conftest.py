import pytest

from pushsum.wire.versions import SUPPORTED_FEATURES, Feature


@pytest.fixture
def without_sum_recovery(monkeypatch):
    """Make every peer lack `Feature.SUM_RECOVERY`, as release 0.3 does, so that a stopped owner keeps its sums."""
    monkeypatch.setattr("pushsum.wire.versions.SUPPORTED_FEATURES", SUPPORTED_FEATURES & ~Feature.SUM_RECOVERY)
