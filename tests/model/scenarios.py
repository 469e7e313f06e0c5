"""The initial states and bounds that are searched, and the sets of rules that are compared on them."""

from tests.model.mixing_state import Budget, Scenario, Variant

SUM_RULES = (Variant.SUM_LISTS_MEMBERS, Variant.ONLY_OWNER_SUMS, Variant.REFUSE_STALE_UPLOAD)
WEIGHT_RULES = (
    Variant.PUBLISH_BEFORE_WEIGHT,
    Variant.UNCOUNT_BEFORE_WEIGHT,
    Variant.RESYNC_AFTER_WEIGHT,
    Variant.RETURN_REDUCED_PART,
    Variant.UPLOAD_NEEDS_HELD_WEIGHT,
)
GOSSIP_RULES = (Variant.GOSSIP_LISTS_MEMBERS, Variant.ACKNOWLEDGE_BEFORE_GOSSIP)
LOCAL_RULES = SUM_RULES + WEIGHT_RULES + GOSSIP_RULES
RULE_SETS = {
    "baseline": (),
    "local": LOCAL_RULES,
    "min_weight": (*LOCAL_RULES, Variant.MIN_CURRENT_WEIGHT),
    "blocking": (Variant.BLOCK_WHILE_IN_DOUBT, Variant.ONLY_OWNER_SUMS),
}

# Any group may be announced in these.
GENERAL_SCENARIOS = {
    "regroup": Scenario((16, 1, 2), ("BAC",), Budget(uploads=2, publishes=2, configurations=1)),
    "restart": Scenario((16, 1, 2), ("BAC",), Budget(uploads=1, publishes=1, configurations=1, restarts=1)),
    "destroy": Scenario((16, 1, 2), ("BAC",), Budget(uploads=1, publishes=1, configurations=1, destructions=1)),
    "weight": Scenario((16, 1, 2), ("BAC/C",), Budget(uploads=1, publishes=1, configurations=1, weight_moves=1)),
    "gossip": Scenario(
        (16, 1, 1, 2), ("BA", "CD"), Budget(publishes=1, exchanges=1, restarts=1, destructions=1), is_published=True
    ),
}

# Each of these isolates one violation of Same model.
TARGETED_SCENARIOS = {
    "forwarded_sum": Scenario((16, 1, 2), ("BAC",), Budget(uploads=3, publishes=1, configurations=2), ("CAB", "CB")),
    "handover": Scenario(
        (16, 1, 2, 3),
        ("A", "BCD"),
        Budget(uploads=2, publishes=2, configurations=2, weight_moves=1),
        ("BACD/D", "BAC"),
        is_published=True,
    ),
    "surplus_weight": Scenario(
        (16, 12, 1, 2),
        ("AB", "CD"),
        Budget(uploads=2, publishes=2, configurations=2, weight_moves=1),
        ("CBD/D", "CB"),
        is_published=True,
        joined_weights=(16, 1, 1, 2),
    ),
    "weight_crosses_publish": Scenario(
        (16, 1, 2),
        ("A", "BC"),
        Budget(uploads=3, publishes=3, configurations=2, weight_moves=1),
        ("BAC/C", "BAC/C"),
        is_published=True,
    ),
    "counted_weight_leaves": Scenario(
        (16, 1, 12, 2), ("BACD/A",), Budget(uploads=2, publishes=2, configurations=1, weight_moves=1), ("BCD",)
    ),
    "weight_left_elsewhere": Scenario(
        (16, 1, 12), ("BAC",), Budget(uploads=2, publishes=1, configurations=2, weight_moves=1), ("AC", "BC")
    ),
    "gossip_to_smaller_group": Scenario(
        (16, 1, 2, 12),
        ("A", "BCD"),
        Budget(uploads=1, publishes=1, configurations=1, exchanges=1),
        ("BC",),
        is_published=True,
        singletons_mix=True,
    ),
    "crossing_gossip": Scenario((16, 1, 1, 2), ("BA", "CD"), Budget(publishes=1, exchanges=4), is_published=True),
    "late_gossip": Scenario(
        (16, 1, 12), ("A", "B", "C"), Budget(publishes=1, exchanges=3), is_published=True, singletons_mix=True
    ),
    "late_publish": Scenario((16, 1, 2), ("BAC",), Budget(uploads=3, publishes=2, configurations=2), ("CAB", "CB")),
    "late_returned_part": Scenario(
        (16, 1, 2), ("BAC",), Budget(uploads=2, publishes=2, configurations=2), ("BA", "BC")
    ),
    "two_owners": Scenario((3, 1, 2), ("BAC",), Budget(uploads=2, publishes=2, configurations=2), ("AB", "BA")),
    "publish_before_upload": Scenario(
        (16, 1, 1, 2), ("ABC", "D"), Budget(uploads=2, publishes=2, configurations=2), ("DABC", "BC"), is_published=True
    ),
}

SCENARIOS = GENERAL_SCENARIOS | TARGETED_SCENARIOS
