"""Messages that decode, but have a field far outside its range."""

import dataclasses
import random

import numpy as np
import pytest

from pushsum.codec.vectors import encode_exact
from pushsum.engine.bodies import encode_body
from pushsum.storage.share_format import SHARE_FORMAT
from pushsum.storage.store import read_state
from pushsum.testing.simulator.scaling import override_sizes
from pushsum.testing.simulator.traffic import find_body
from pushsum.wire.messages import MESSAGE_SERIALIZER, PeerHello
from pushsum.wire.messages.calls import InlinePayload
from pushsum.wire.messages.reports import NeighborReport
from tests.protocol.faults import find_phase, for_each_mixing
from tests.protocol.support import (
    FixedWorkload,
    add_peer,
    assert_converges_to,
    create_swarm,
    restart_peer,
    submit_update,
    sum_counter,
)

EXTREME_VALUES = {int: [-1, 0, 10**400, -(10**400)], float: [-1.0, 0.0, 1e308, -1e308]}


def generate_variants(value):
    """Yield copies of `value` with one number or array, at any depth, replaced by an extreme one."""
    if isinstance(value, np.ndarray):
        yield from (np.full(len(value), 1e308), np.full(len(value), 2**64 - 1, np.uint64), value[:0])
    elif dataclasses.is_dataclass(value):
        for field in dataclasses.fields(value):
            for variant in generate_variants(getattr(value, field.name)):
                yield dataclasses.replace(value, **{field.name: variant})
    elif hasattr(value, "_make"):
        yield from map(value._make, generate_variants(tuple(value)))
    elif isinstance(value, tuple) and value:
        yield from ((*value[:-1], variant) for variant in generate_variants(value[-1]))
    elif isinstance(value, dict):
        yield from map(dict, generate_variants(tuple(value.items())))
        yield from ({key: item} for item in value.values() for key in EXTREME_VALUES[int])
    else:
        yield from EXTREME_VALUES.get(type(value), [])


def read_disk(swarm, name):
    with override_sizes(swarm.config.stripe_count):
        return read_state(swarm.devices[name].disk, SHARE_FORMAT)


def replace_content(message, **changes):
    return dataclasses.replace(message, content=dataclasses.replace(message.content, **changes))


@pytest.mark.filterwarnings("error")
@for_each_mixing
@pytest.mark.parametrize("seed", range(6))
def test_extreme_fields_neither_stop_a_peer_nor_damage_its_disk(mixing, seed):
    # A field that is wrong but in range can change a sum, so the model has no markers for the oracle.
    workload = FixedWorkload(*({"w": each} for each in np.random.default_rng(seed).normal(size=(5, 300))))
    swarm, rng = create_swarm("", workload=workload, mixing=mixing), random.Random(seed)
    # The simulator must not decode the bodies to classify them.
    swarm.network._list_payloads = lambda message: [("block", 0)]

    def corrupt_message(sender, receiver, message):
        # Decoding gives each number the type that it has on the wire.
        message = MESSAGE_SERIALIZER.decode(bytearray().join(MESSAGE_SERIALIZER.encode(message)))
        if rng.random() >= 0.1:
            return message
        if (body := find_body(message)) is not None and rng.random() < 0.8:
            data = encode_body(rng.choice(list(generate_variants(body)) or [body]))
            return replace_content(message, body=InlinePayload(data))
        return rng.choice(list(generate_variants(message)) or [message])

    swarm.network.intercept = corrupt_message
    for name in "abcde":
        add_peer(swarm, name, None, adopt=name == "e")
        swarm.run_rounds(4)
    assert sum_counter(swarm, "connections_refused") > 0
    assert sum_counter(swarm, "blocks_received") > 0
    for name, device in swarm.devices.items():
        restart_peer(swarm, name)
        assert np.isfinite(device.get_estimate().tensors["w"]).all()
        assert device.get_status().round_index < 100


def test_an_overflowing_stripe_count_is_refused():
    swarm = create_swarm("a")

    def replace_count(sender, receiver, message):
        if not isinstance(message, NeighborReport):
            return message
        return dataclasses.replace(message, profile=dataclasses.replace(message.profile, owned_stripe_count=10**400))

    swarm.network.intercept = replace_count
    add_peer(swarm, "b")
    swarm.run_rounds(3)
    assert any("owned_stripe_count" in (each.get_status().last_refusal or "") for each in swarm.devices.values())


def test_an_overflowing_clock_is_refused_before_it_is_saved():
    swarm = create_swarm("a")
    swarm.network.intercept = lambda sender, receiver, message: (
        dataclasses.replace(message, swarm_time=1e308) if isinstance(message, PeerHello) else message
    )
    add_peer(swarm, "b")
    swarm.run_rounds(3)
    assert "swarm_time" in swarm.devices["a"].get_status().last_refusal
    assert read_disk(swarm, "a").clock.swarm_time <= swarm.scheduler.now


@pytest.mark.parametrize(
    "corrupt_data",
    [
        lambda data, size: np.full(size, np.nan).tobytes(),
        lambda data, size: np.full(size, 1e200).tobytes(),
        lambda data, size: encode_exact(np.random.default_rng(0).normal(size=size - 1), (0, size - 1)),
        lambda data, size: bytes(data[:-1]),
        lambda data, size: bytes(data) + b"\0",
        lambda data, size: b"\xff",
    ],
    ids=["nan", "huge", "other_size", "truncated", "extended", "garbage"],
)
@pytest.mark.parametrize(
    ("phase", "settings"),
    [("upload", {}), ("upload", {"upload_mode": "plain"}), ("sum", {}), ("block", {}), ("sum", {"mixing": "pairs"})],
    ids=str,
)
def test_an_invalid_payload_is_refused_before_it_is_saved(phase, settings, corrupt_data):
    names = "abcdefghij" if phase == "sum" and not settings else "abc"
    swarm = create_swarm(names, min_aggregation_count=3, **settings)
    size = swarm.devices["a"].state.replica.stripes[0].size

    def corrupt_message(sender, receiver, message):
        if find_phase(swarm, message) != phase:
            return message
        *others, last = message.content.payloads
        return replace_content(message, payloads=(*others, InlinePayload(corrupt_data(last.data, size))))

    swarm.network.intercept = corrupt_message
    for name in names:
        submit_update(swarm, name, 2.0)
    swarm.run_rounds(2)
    assert sum_counter(swarm, "connections_refused") > 0
    swarm.network.heal()
    assert_converges_to(swarm, 3.0)
