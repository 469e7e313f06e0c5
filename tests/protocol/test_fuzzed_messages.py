"""Mutations of a swarm's real messages. One may close its connection, but never stop the peer or damage its disk."""

import contextlib
import dataclasses
import enum
import random
import struct

import numpy as np
import pytest

from pushsum.accounts.joins import decode_joins, encode_joins
from pushsum.engine.bodies import encode_body
from pushsum.errors import ProtocolError
from pushsum.testing.simulator.traffic import find_body
from pushsum.wire.messages import MESSAGE_SERIALIZER
from pushsum.wire.messages.calls import InlinePayload
from pushsum.wire.messages.handover import SuccessorRequest
from pushsum.wire.messages.offers import OfferList
from pushsum.wire.messages.reports import JoinList
from pushsum.wire.packed_offers import decode_offers, encode_offers
from tests.fuzzing import BOUNDARY_INTEGERS, limit_memory, mutate_bytes
from tests.protocol.faults import audit_disks
from tests.protocol.support import FixedWorkload, add_peer, create_swarm, restart_peer, sum_counter


def mutate_value(value, rng):
    """Return `value` with one part changed, and of the same type."""
    if isinstance(value, JoinList):
        return JoinList(encode_joins(mutate_value(dict(decode_joins(value.data)), rng)))
    if isinstance(value, OfferList) and rng.random() < 0.8:
        return next(encode_offers(mutate_value(decode_offers(value), rng)), value)
    if dataclasses.is_dataclass(value) and (fields := [each for each in dataclasses.fields(value) if each.init]):
        name = rng.choice(fields).name
        return dataclasses.replace(value, **{name: mutate_value(getattr(value, name), rng)})
    match value:
        case bool():
            return not value
        case enum.Enum():
            return rng.choice(list(type(value)))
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


def mutate_message(message, body, rng):
    """Return a mutation of `message` or of its decoded call `body`, unless the serializer refuses that."""
    with contextlib.suppress(ValueError, TypeError, IndexError, OverflowError, ProtocolError, struct.error):
        if body is not None and rng.random() < 0.7:
            content = dataclasses.replace(message.content, body=InlinePayload(encode_body(mutate_value(body, rng))))
            mutated = dataclasses.replace(message, content=content)
        else:
            mutated = mutate_value(message, rng)
        return MESSAGE_SERIALIZER.decode(bytearray().join(MESSAGE_SERIALIZER.encode(mutated)))
    return message


def run_fuzzed_swarm(seed, mixing):
    """Run joins, updates, steps, metrics, a restart, leaves and a generation under mutations. Return the swarm."""
    # The payloads of the larger model travel in chunks. A field that is wrong but in range can move mass, so the
    # workload has no markers.
    size, rng, values = 12_000 if seed % 3 == 2 else 300, random.Random(seed), np.random.default_rng(seed)
    workload = FixedWorkload(*({"w": values.normal(size=size)} for _ in range(3)))
    workload.seed = seed
    swarm, sent = create_swarm("", workload=workload, mixing=mixing, min_aggregation_count=3), {}

    def intercept_message(sender, receiver, message):
        body = find_body(message)
        sent[type(message), type(body)] = message
        if rng.random() < (0.8 if isinstance(body, SuccessorRequest) else 0.04 if body is None else 0.1):
            message = mutate_message(message, body, rng)
        return rng.choice(list(sent.values())) if rng.random() < 0.01 else message

    # The simulator's own accounting must not decode a malformed body.
    swarm.network._list_payloads = lambda message: []
    swarm.network._size_sample_period = 1
    for name in "abcde":
        add_peer(swarm, name, None)
    swarm.run_rounds(3)
    restart_peer(swarm, "e")
    swarm.network.intercept = intercept_message
    add_peer(swarm, "f", None, nat_kind="home")
    add_peer(swarm, "g", None, nat_kind="symmetric", slowdown=10, adopt=True)
    for leaver_name in "ed":
        for as_step in (False, True):
            for name in list(swarm.devices):
                swarm.submit_update(name, {"w": values.normal(size=size)}, as_step=as_step)
                swarm.devices[name].call(lambda core, now: core.record_metric("loss", 1.0, 1))
        swarm.devices[leaver_name].hand_over(100, is_permanent=True)
        swarm.run_rounds(4)
    assert sum_counter(swarm, "shares_received") + sum_counter(swarm, "pair_exchanges") > 0
    for device in swarm.list_running():
        assert np.isfinite(device.get_estimate().tensors["w"]).all()
    swarm.publish_generation("a")
    swarm.run_rounds(2)
    return swarm


@pytest.mark.filterwarnings("error")
@pytest.mark.parametrize(("mixing", "seed"), [*(("auto", seed) for seed in range(3)), ("pairs", 0)])
def test_mutated_messages_never_stop_a_peer(mixing, seed):
    with limit_memory(64 * 2**20):
        swarm = run_fuzzed_swarm(seed, mixing)
    for device in list(swarm.devices.values()):
        # A stop checks that the disk replays to the peer's state.
        restart_peer(swarm, device.name)
        assert np.isfinite(device.get_estimate().tensors["w"]).all()
        assert audit_disks([device]).peer_count == 1
