import pytest

from tests.model.channel_model import ChannelModel, Defect
from tests.model.checker import check_model


def test_channel_credits_each_share_exactly_once():
    model = ChannelModel(share_count=4)
    result = check_model(model, model.invariants)
    assert result.counterexample is None, str(result.counterexample)


@pytest.mark.parametrize("defect", Defect)
def test_defect_is_detected(defect):
    model = ChannelModel(share_count=2, defect=defect)
    expected_prefix = "Exactly once" if defect is Defect.IGNORE_CURSOR else "Conservation"
    result = check_model(model, [model.check_exactly_once, model.check_conservation])
    assert result.counterexample.message.startswith(expected_prefix)
