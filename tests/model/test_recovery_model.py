import pytest

from tests.model.checker import check_model
from tests.model.recovery_model import Defect, RecoveryModel


@pytest.mark.parametrize(
    ("share_counts", "gossip_count", "publish_count"), [((1, 0, 1), 1, 1), ((1, 0, 1), 0, 2), ((0, 0, 1), 1, 2)]
)
def test_all_neighbors_revert_to_one_complete_checkpoint(share_counts, gossip_count, publish_count):
    model = RecoveryModel(share_counts, gossip_count, publish_count)
    result = check_model(model, [model.check_recovery])
    assert result.counterexample is None, str(result.counterexample)


@pytest.mark.parametrize("defect", Defect)
def test_defect_is_detected(defect):
    model = RecoveryModel((0, 0, 0), gossip_count=1, publish_count=2, defect=defect)
    assert check_model(model, [model.check_recovery]).counterexample.message.startswith("Lost")
