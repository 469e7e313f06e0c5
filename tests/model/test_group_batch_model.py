import pytest

from tests.model.checker import check_model
from tests.model.group_batch_model import Defect, GroupBatchModel


def find_counterexample(model):
    return check_model(model, [model.check_conservation, model.check_privacy]).counterexample


def test_aborted_and_repeated_batches_conserve_mass_and_isolate_no_member():
    counterexample = find_counterexample(GroupBatchModel(3, 2))
    assert counterexample is None, str(counterexample)


@pytest.mark.parametrize(("member_count", "batch_count"), [(4, 1), (2, 2)])
def test_disagreement_about_the_configuration_conserves_mass(member_count, batch_count):
    model = GroupBatchModel(member_count, batch_count, may_shrink=True)
    counterexample = check_model(model, [model.check_conservation]).counterexample
    assert counterexample is None, str(counterexample)


def test_removal_after_an_aborted_batch_isolates_the_removed_member():
    counterexample = find_counterexample(GroupBatchModel(3, 2, may_shrink=True))
    assert counterexample.message == "Privacy: the owner can compute the inputs of the members [2]"
    assert {"the owner aborts or crashes", "the coordinator removes the last member"} <= set(counterexample.labels)


@pytest.mark.parametrize(
    ("defect", "expected_prefix"),
    [
        (Defect.OWNER_SHRINKS_BATCH, "Privacy"),
        (Defect.SEND_ZEROS_IN_DOUBT, "Privacy"),
        (Defect.REUSE_MASKS_IN_RETRY, "Mask reuse"),
        (Defect.REUSE_BATCH_ID, "Mask reuse"),
        (Defect.ROUND_AGAIN_IN_RETRY, "Exactly once"),
        (Defect.SEND_BEFORE_SYNC, "Exactly once"),
        (Defect.REFUND_ON_TIMEOUT, "Exactly once"),
        (Defect.REFUSE_BEFORE_RETRY, "Exactly once"),
        (Defect.ANNOUNCE_BEFORE_SYNC, "Conservation"),
    ],
)
def test_defect_is_detected(defect, expected_prefix):
    model = GroupBatchModel(3, 2, defect)
    assert find_counterexample(model).message.startswith(expected_prefix)


def test_answer_in_another_configuration_is_detected():
    model = GroupBatchModel(3, 1, Defect.IGNORE_CONFIGURATION, may_shrink=True)
    assert check_model(model, [model.check_conservation]).counterexample.message.endswith("do not cancel")
