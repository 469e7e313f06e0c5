"""Mutations of a swarm's real messages. One may close its connection, but never stop the peer or damage its disk."""

import contextlib
import dataclasses
import random

import numpy as np
import pytest

from pushsum.ledger.handover_records import decode_handover_records, encode_handover_records
from pushsum.ledger.shares import RecordsShare
from pushsum.storage.store import read_state
from pushsum.testing.simulator.oracle import Oracle
from pushsum.wire.messages import MESSAGE_SERIALIZER, Delivery
from tests.fuzzing import BOUNDARY_INTEGERS, limit_memory, mutate_bytes
from tests.protocol.support import add_peer, create_swarm, sum_counter


def mutate_value(value, rng):
    """Return `value` with one part changed, and of the same type."""
    if isinstance(value, RecordsShare) and value.data:
        handover = decode_handover_records(value)
        name = rng.choice(
            [each.name for each in dataclasses.fields(handover) if getattr(handover, each.name)] or ["joins"]
        )
        return encode_handover_records(
            dataclasses.replace(handover, **{name: mutate_value(getattr(handover, name), rng)})
        )
    if dataclasses.is_dataclass(value) and (fields := dataclasses.fields(value)):
        name = rng.choice(fields).name
        return dataclasses.replace(value, **{name: mutate_value(getattr(value, name), rng)})
    match value:
        case bool():
            return not value
        case int():
            return rng.choice([value - 1, value + 1, -value, rng.choice(BOUNDARY_INTEGERS), 10**400])
        case float():
            return rng.choice([0.0, -value, 2 * value, 5e-324, 1e300])
        case bytes() | bytearray() | memoryview():
            return mutate_bytes(bytes(value), rng)
        case np.ndarray():
            return rng.choice([value[1:], np.tile(value, 2), np.full(len(value), np.nan), np.ones(len(value), "u8")])
        case dict() if value:
            key = rng.choice(list(value))
            changed = rng.choice([{}, {key: mutate_value(value[key], rng)}, {mutate_value(key, rng): value[key]}])
            return {other: item for other, item in value.items() if other != key} | changed
        case tuple() | list() if value:
            item = value[index := rng.randrange(len(value))]
            items = [mutate_value(item, rng)] if rng.random() < 0.8 else [item] * rng.choice([0, 2])
            return (list if isinstance(value, list) else tuple)([*value[:index], *items, *value[index + 1 :]])
    return value


@pytest.mark.filterwarnings("error")
@pytest.mark.parametrize("seed", range(6))
def test_mutated_messages_never_stop_a_peer(seed, monkeypatch):
    # A field that is wrong but in range can move mass, so the accounts do not apply.
    for name in ("check_batch", "check_acknowledgment", "check_receipt", "check_recovery", "check_handover"):
        monkeypatch.setattr(Oracle, name, lambda *arguments, **options: 0.0)
    swarm, rng, sent = create_swarm("", size=300, group_size=3, seed=seed), random.Random(seed), {}
    swarm.oracle.violations = {}

    def mutate_message(sender, receiver, message):
        sent[type(message)] = message
        has_records = isinstance(message, Delivery) and any(isinstance(each, RecordsShare) for each in message.shares)
        # What the serializer refuses never reaches the core.
        with contextlib.suppress(ValueError, TypeError, IndexError):
            if rng.random() < (0.8 if has_records else 0.04):
                parts = None
                with contextlib.suppress(OverflowError):
                    parts = MESSAGE_SERIALIZER.encode(mutate_value(message, rng))
                if parts is not None:
                    return MESSAGE_SERIALIZER.decode(bytearray().join(parts))
        return rng.choice(list(sent.values())) if rng.random() < 0.01 else message

    for name in "abcde":
        add_peer(swarm, name, None)
    swarm.run_rounds(3)
    swarm.devices["e"].stop()
    swarm.devices["e"].start()
    swarm.network.intercept = mutate_message
    with limit_memory(64 * 2**20):
        for leaver_name in "ed":
            for name in list(swarm.devices):
                swarm.submit_update(name)
            swarm.devices[leaver_name].hand_over(100, is_permanent=True)
            swarm.run_rounds(4)
    assert sum_counter(swarm, "shares_received") > 0
    for device in swarm.devices.values():
        assert np.isfinite(read_state(device.disk).compute_mass()).all()
        assert device.call(lambda core, now: core.get_ledger_report(now)).held_weight == device.state.holding.weight
