import pytest

from tests.model.checker import check_model
from tests.model.masking_model import Defect, MaskingModel


@pytest.mark.parametrize(("member_count", "owner_count", "batch_count"), [(3, 1, 2), (2, 2, 2)])
def test_retries_restarts_and_owner_changes_conserve_mass_and_reveal_no_update(member_count, owner_count, batch_count):
    model = MaskingModel(member_count, owner_count, batch_count)
    result = check_model(model, [model.check_conservation, model.check_completion, model.check_privacy])
    assert result.counterexample is None, str(result.counterexample)


def test_refusal_by_an_old_copy_conserves_mass():
    model = MaskingModel(member_count=2, owner_count=2, batch_count=2, has_copies=True)
    result = check_model(model, [model.check_conservation, model.check_completion])
    assert result.counterexample is None, str(result.counterexample)


@pytest.mark.parametrize(
    ("defect", "expected_prefix"),
    [
        (Defect.ABORT_WITHOUT_CLOSING, "Privacy"),
        (Defect.REFUSE_COMPLETE_BATCH, "Privacy"),
        (Defect.SEND_UPLOAD_AGAIN, "Privacy"),
        (Defect.REFUSE_WHILE_OPEN, "Conservation"),
        (Defect.REFUND_ON_TIMEOUT, "Conservation"),
        (Defect.TRUST_COPY, "Conservation"),
    ],
)
def test_defect_is_detected(defect, expected_prefix):
    model = MaskingModel(3, 1, 2, defect, has_copies=defect is Defect.TRUST_COPY)
    result = check_model(model, [model.check_conservation, model.check_privacy])
    assert result.counterexample.message.startswith(expected_prefix)


def test_crash_before_the_sum_is_synced_conserves_mass():
    model = MaskingModel(member_count=2, owner_count=2, batch_count=2, loses_sums=True)
    result = check_model(model, [model.check_conservation, model.check_completion])
    assert result.counterexample is None, str(result.counterexample)
