"""Messages that decode, but have a field far outside its range."""

import dataclasses
import random

import numpy as np
import pytest

from pushsum.ledger.channels import Channel
from pushsum.ledger.shares import CodedBlock, MassShare, RawBlock, ShareKind
from pushsum.storage.store import read_state
from pushsum.testing.simulator.oracle import Oracle
from pushsum.wire.messages import MESSAGE_SERIALIZER, Delivery, Hello, Shuffle
from tests.protocol.support import add_peer, assert_converges_to, create_swarm, submit_update, sum_counter

EXTREME_VALUES = {int: [-1, 0, 10**400, -(10**400)], float: [-1.0, 0.0, 1e308, -1e308]}


def generate_variants(value):
    """Yield copies of `value` with one number or array, at any depth, replaced by an extreme one."""
    if isinstance(value, np.ndarray):
        yield from (np.full(len(value), 1e308), np.full(len(value), 2**64 - 1, np.uint64), value[:0])
    elif dataclasses.is_dataclass(value):
        for field in dataclasses.fields(value):
            for variant in generate_variants(getattr(value, field.name)):
                yield dataclasses.replace(value, **{field.name: variant})
    elif isinstance(value, Channel):
        yield from map(Channel._make, generate_variants(tuple(value)))
    elif isinstance(value, tuple) and value:
        yield from ((*value[:-1], variant) for variant in generate_variants(value[-1]))
    elif isinstance(value, dict):
        yield from map(dict, generate_variants(tuple(value.items())))
        yield from ({key: item} for item in value.values() for key in EXTREME_VALUES[int])
    else:
        yield from EXTREME_VALUES.get(type(value), [])


@pytest.mark.filterwarnings("error")
@pytest.mark.parametrize("mixing", ["pairs", "groups"])
@pytest.mark.parametrize("seed", range(6))
def test_extreme_fields_neither_stop_a_peer_nor_damage_its_disk(mixing, seed, monkeypatch):
    # A field that is wrong but in range can move mass, so the accounts do not apply.
    monkeypatch.setattr(Oracle, "check_batch", lambda *arguments: 0.0)
    monkeypatch.setattr(Oracle, "check_acknowledgment", lambda *arguments: None)
    swarm, rng = create_swarm("", size=300, mixing=mixing, group_size=3), random.Random(seed)
    swarm.oracle.violations = {}

    def corrupt_message(sender, receiver, message):
        # Decoding gives each number the type that it has on the wire.
        message = MESSAGE_SERIALIZER.decode(bytearray().join(MESSAGE_SERIALIZER.encode(message)))
        return rng.choice(list(generate_variants(message)) or [message]) if rng.random() < 0.1 else message

    swarm.network.intercept = corrupt_message
    for name in "abcde":
        add_peer(swarm, name, None, adopt=name == "e")
        swarm.run_rounds(4)
    assert sum_counter(swarm, "connections_refused") > 0
    assert sum_counter(swarm, "shares_received") > 0
    for device in swarm.devices.values():
        assert np.isfinite(read_state(device.disk).compute_mass()).all()
        assert device.get_status().round_index < 100


def test_an_overflowing_group_size_is_refused():
    swarm = create_swarm("a")

    def replace_size(sender, receiver, message):
        if isinstance(message, Shuffle) and message.group is not None:
            return dataclasses.replace(message, group=dataclasses.replace(message.group, size=10**400))
        return message

    swarm.network.intercept = replace_size
    add_peer(swarm, "b")
    swarm.run_rounds(3)
    assert sum_counter(swarm, "connections_refused") > 0


def test_an_overflowing_clock_is_refused_before_it_is_saved():
    swarm = create_swarm("a")
    swarm.network.intercept = lambda sender, receiver, message: (
        dataclasses.replace(message, swarm_time=1e308) if isinstance(message, Hello) else message
    )
    add_peer(swarm, "b")
    swarm.run_rounds(3)
    assert "swarm_time" in swarm.devices["a"].get_status().last_refusal
    assert read_state(swarm.devices["a"].disk).clock.swarm_time <= swarm.scheduler.now


@pytest.mark.parametrize(
    "block",
    [
        RawBlock(0, 1.0, np.full(68, np.nan)),
        RawBlock(0, 1.0, np.full(68, 1e200)),
        RawBlock(0, 1.0, np.ones(67)),
        RawBlock(2, 1.0, np.ones(68)),
        CodedBlock(0, 1.0, b"\xff"),
    ],
)
def test_an_invalid_payload_is_refused_before_it_is_saved(block):
    swarm = create_swarm("ab")
    assert swarm.devices["a"].state.stripes[0].size == 68
    shares = (MassShare(ShareKind.UPLOAD, block),)
    swarm.network.intercept = lambda sender, receiver, message: (
        dataclasses.replace(message, shares=shares) if isinstance(message, Delivery) else message
    )
    submit_update(swarm, "a", 4.0)
    swarm.run_rounds(1)
    assert sum_counter(swarm, "connections_refused") > 0
    swarm.network.heal()
    assert_converges_to(swarm, 3.0)
