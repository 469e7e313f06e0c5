import pytest

from pushsum.storage.migrations import format1_conversion


@pytest.fixture(params=[1, 4])
def stripe_count(request, monkeypatch):
    """Migrate the fixtures' small models into as many stripes as a larger one has."""
    monkeypatch.setattr(format1_conversion, "choose_stripe_count", lambda size: request.param)
