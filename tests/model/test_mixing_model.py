"""These tests check the model, not the code. `journal/model-check.md` relates the two."""

import pytest

from tests.model.checker import check_model
from tests.model.mixing_invariants import Invariants
from tests.model.mixing_model import MixingModel
from tests.model.mixing_state import Budget, Scenario, Variant
from tests.model.scenarios import GENERAL_SCENARIOS, LOCAL_RULES, RULE_SETS, SCENARIOS, SUM_RULES, WEIGHT_RULES


def assert_promises_hold(name, variants):
    model = MixingModel(SCENARIOS[name], variants)
    invariants = Invariants(model, is_always_current=True)
    checks = [invariants.check_same_model, invariants.record_estimates, *invariants.accounting_checks]
    counterexample = check_model(model, checks).counterexample
    assert counterexample is None, str(counterexample)
    assert invariants.get_estimate_range()[1] > 0, "the update is in no current estimate, so the check is vacuous"


def find_violation(name, variants):
    model = MixingModel(SCENARIOS[name], variants)
    invariants = Invariants(model)
    result = check_model(model, [invariants.check_conservation, invariants.check_same_model, invariants.check_loss])
    assert result.counterexample is not None, f"no violation in {result.state_count} states"
    return result.counterexample


@pytest.mark.parametrize("rule_set", ["baseline", "local"])
@pytest.mark.parametrize("name", GENERAL_SCENARIOS)
def test_mass_is_conserved_and_converges(name, rule_set):
    model = MixingModel(SCENARIOS[name], RULE_SETS[rule_set])
    counterexample = check_model(model, Invariants(model).accounting_checks).counterexample
    assert counterexample is None, str(counterexample)


def test_promises_hold_without_the_drafts():
    assert_promises_hold("regroup", LOCAL_RULES)


@pytest.mark.parametrize(
    ("draft", "expected_message"),
    [
        (Variant.MEMBERS_PAY_FOR_PUBLISH, "Loss: destroying B loses published mass 16"),
        (Variant.NO_RETURNED_PART, "Same model: the update counts 16/3 times on B"),
        (Variant.UNCLAIMED_SHARE_RETURNS, "Same model: the update counts 16/3 times on B"),
        (Variant.UNCOUNTED_UPLOAD_SUMMED, "Same model: the update counts 16/3 times on B"),
    ],
)
def test_rejected_draft_is_detected(draft, expected_message):
    assert find_violation("regroup", [*LOCAL_RULES, draft]).message == expected_message


@pytest.mark.parametrize(
    ("name", "expected_factor", "rules"),
    [
        ("forwarded_sum", "16/3", SUM_RULES),
        ("regroup", "560/361", [Variant.ONLY_OWNER_SUMS]),
        ("late_returned_part", "80/57", [Variant.REFUSE_STALE_UPLOAD]),
        ("weight_left_elsewhere", "208/29", WEIGHT_RULES),
        ("handover", "152/33", WEIGHT_RULES),
        ("surplus_weight", "104/35", WEIGHT_RULES),
        ("weight_crosses_publish", "560/361", WEIGHT_RULES),
        ("counted_weight_leaves", "80/31", WEIGHT_RULES),
        ("gossip_to_smaller_group", "80/31", [Variant.GOSSIP_LISTS_MEMBERS]),
        ("crossing_gossip", "37/25", [Variant.ACKNOWLEDGE_BEFORE_GOSSIP]),
    ],
)
def test_local_rules_prevent_magnification(name, expected_factor, rules):
    assert f"counts {expected_factor} times" in find_violation(name, ()).message
    assert_promises_hold(name, rules)


@pytest.mark.parametrize(
    ("name", "omitted_rule"),
    [
        ("forwarded_sum", Variant.SUM_LISTS_MEMBERS),
        ("late_returned_part", Variant.REFUSE_STALE_UPLOAD),
        ("regroup", Variant.ONLY_OWNER_SUMS),
        ("weight_crosses_publish", Variant.PUBLISH_BEFORE_WEIGHT),
        ("weight_crosses_publish", Variant.RESYNC_AFTER_WEIGHT),
        ("weight_left_elsewhere", Variant.RETURN_REDUCED_PART),
        ("weight_left_elsewhere", Variant.UPLOAD_NEEDS_HELD_WEIGHT),
        ("counted_weight_leaves", Variant.UNCOUNT_BEFORE_WEIGHT),
        ("gossip_to_smaller_group", Variant.GOSSIP_LISTS_MEMBERS),
        ("crossing_gossip", Variant.ACKNOWLEDGE_BEFORE_GOSSIP),
    ],
)
def test_no_local_rule_is_redundant(name, omitted_rule):
    rules = [rule for rule in LOCAL_RULES if rule is not omitted_rule]
    assert find_violation(name, rules).message.startswith("Same model")


@pytest.mark.parametrize("name", ["late_gossip", "late_publish", "publish_before_upload"])
def test_min_weight_or_blocking_prevents_what_local_rules_allow(name):
    assert find_violation(name, LOCAL_RULES).message.startswith("Same model")
    assert_promises_hold(name, RULE_SETS["min_weight"])
    assert_promises_hold(name, RULE_SETS["blocking"])


def test_min_weight_does_not_prevent_every_violation():
    assert "counts 21/16 times" in find_violation("two_owners", RULE_SETS["min_weight"]).message
    assert_promises_hold("two_owners", RULE_SETS["blocking"])


def test_blocking_rule_deadlocks_after_one_destroyed_disk():
    budget = Budget(uploads=2, publishes=1, configurations=1, destructions=1)
    model = MixingModel(Scenario((16, 1, 2), ("BAC",), budget), RULE_SETS["blocking"])
    state = model.initial_state
    for label in ["A uploads to B", "B is destroyed"]:
        state = dict(model.list_transitions(state))[label]
    assert not list(model.list_transitions(state))


def test_convergence_check_detects_a_sum_that_is_never_forwarded():
    class NonForwardingModel(MixingModel):
        def list_round_actions(self, state, has_departure_timed_out=False):
            actions = super().list_round_actions(state, has_departure_timed_out)
            return (action for action in actions if "forwards" not in action[0])

    model = NonForwardingModel(SCENARIOS["regroup"])
    assert check_model(model, [Invariants(model).check_convergence]).counterexample.message.startswith("Convergence")
