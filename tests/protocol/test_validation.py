"""Messages that decode, but have a field far outside its range."""

import dataclasses
import random

import numpy as np
import pytest

from pushsum.protocol.messages import EstimateReply, Hello
from tests.protocol.harness import create_swarm

EXTREME_VALUES = {int: [-1, 0, 10**400, -(10**400)], float: [-1.0, 0.0, 1e308, -1e308]}


def generate_variants(value):
    """Yield copies of `value` with one number or array, at any depth, replaced by an extreme one."""
    if isinstance(value, np.ndarray):
        yield from (np.full(len(value), 1e308), np.full(len(value), 2**64 - 1, np.uint64), value[:0])
    elif dataclasses.is_dataclass(value):
        for field in dataclasses.fields(value):
            for variant in generate_variants(getattr(value, field.name)):
                yield dataclasses.replace(value, **{field.name: variant})
    elif isinstance(value, tuple) and value:
        yield from ((*value[:-1], variant) for variant in generate_variants(value[-1]))
    elif isinstance(value, dict):
        yield from (dict.fromkeys(value, variant) for variant in EXTREME_VALUES[int])
    else:
        yield from EXTREME_VALUES.get(type(value), [])


def overwrite_message(message, replacement):
    for field in dataclasses.fields(message):
        object.__setattr__(message, field.name, getattr(replacement, field.name))


@pytest.mark.filterwarnings("error")
@pytest.mark.parametrize("mixing", ["pairs", "groups"])
@pytest.mark.parametrize("seed", range(6))
def test_extreme_fields_neither_stop_a_peer_nor_damage_its_disk(mixing, seed):
    swarm, rng = create_swarm("abcd", mixing=mixing), random.Random(seed)

    def corrupt_message(sender, receiver, message):
        if rng.random() < 0.1 and (variants := list(generate_variants(message))):
            overwrite_message(message, rng.choice(variants))

    swarm.intercept = corrupt_message
    for index, name in enumerate("abcd"):
        swarm.run_rounds(5)
        swarm.submit_update(name, f"update {index}")
        swarm.cut_power(name)
        swarm.start(name)
    assert swarm.get_total("connections_refused") > 0
    for name, disk in swarm.disks.items():
        assert np.isfinite(disk.read_state().compute_mass()).all()
        assert swarm.get_status(name).round_index < 100


def test_an_overflowing_clock_is_refused_before_it_is_saved():
    swarm = create_swarm("ab")

    def replace_clock(sender, receiver, message):
        if isinstance(message, Hello):
            object.__setattr__(message.profile, "clock", 1e308)

    swarm.intercept = replace_clock
    swarm.run_rounds(3)
    assert "clock" in swarm.get_status("a").last_refusal
    assert swarm.disks["a"].read_state().profile.clock <= swarm.now


def test_an_estimate_that_overflows_float32_is_refused():
    swarm = create_swarm("ab")
    swarm.run_rounds(5)

    def replace_values(sender, receiver, message):
        if isinstance(message, EstimateReply):
            object.__setattr__(message, "values", np.full(64, 1e99))

    swarm.intercept = replace_values
    swarm.cores["a"].request_partner_estimate(swarm.now)
    swarm.run_rounds(2)
    assert swarm.cores["a"].take_partner_estimate() is None
    assert "float32" in swarm.get_status("a").last_refusal
