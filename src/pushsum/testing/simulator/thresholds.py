"""Lets a swarm of a few peers reach the rules that switch on with size, by lowering their thresholds."""

import random
from types import ModuleType

from pushsum.accounts import block_rounding, cohorts, manifest
from pushsum.aggregation import collector, plan
from pushsum.engine import steps
from pushsum.progress import step_author, step_writer
from pushsum.replication import recent_blocks
from pushsum.roster import join_gossip
from pushsum.testing.simulator.scaling import Override

# Each rule is a group of constants, with the values from which a seed draws.
_RULES: tuple[tuple[tuple[ModuleType, str, tuple[object, ...]], ...], ...] = (
    (
        (collector, "_MIN_PACED_MEMBER_COUNT", (4,)),
        (collector, "_SMALL_COLLECTION_FRACTION", (1 / 8, 1 / 2)),
    ),
    ((collector, "_MIN_LARGE_BATCH_COUNT", (0, 1)), (step_writer, "_STRAGGLER_BATCH_COUNT", (0, 1))),
    ((plan, "_MIN_BATCH_COUNTS", ((2, 4, 8),)), (plan, "SPARE_MEMBER_COUNT", (0, 2))),
    (
        (plan, "FAN_IN", (2,)),
        (plan, "_MIN_ASSIGNED_BATCH_COUNT", (2,)),
        (plan, "_MIN_BATCH_COUNTS", ((4, 16, 48),)),
        (plan, "SPARE_MEMBER_COUNT", (0,)),
    ),
    ((block_rounding, "MIN_JOIN_COUNT", (2,)),),
    ((manifest, "_MAX_LOOP_SIZE_BYTES", (0, 48)), (manifest, "_MIN_SHARED_SIZE_BYTES", (48,))),
    ((recent_blocks, "_MAX_BLOCK_COUNT", (1, 3)),),
    ((cohorts, "_MAX_COHORT_COUNT", (2, 4)),),
    (
        (join_gossip, "_MAX_MESSAGE_JOIN_COUNT", (2,)),
        (join_gossip, "_LARGE_REPLY_JOIN_COUNT", (2,)),
        (join_gossip, "_JOINS_PER_BUCKET", (1,)),
    ),
    ((step_writer, "_MIN_RESERVE_BATCH_COUNT", (2,)), (plan, "SPARE_MEMBER_COUNT", (0,))),
)


def draw_thresholds(rng: random.Random) -> list[Override]:
    """Return the overrides that switch on about half of the rules."""
    rules = [each for each in _RULES if rng.random() < 0.5]
    return [(module, name, rng.choice(values)) for rule in rules for module, name, values in rule]


def list_privacy_overrides(member_count: float) -> list[Override]:
    """Return the overrides with which steps need a full batch, and first steps send no join, from `member_count` on."""
    return [(module, "MIN_PRIVATE_MEMBER_COUNT", member_count) for module in (step_author, steps)]
