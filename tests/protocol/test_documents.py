"""Signed documents spread by messages of the core, under faults."""

from collections import Counter
from dataclasses import replace

import pytest

from pushsum.base.documents import MAX_DOCUMENT_SIZE_BYTES, DocumentKind
from pushsum.fleet.signed_settings import SignedSettings, encode_settings
from pushsum.testing.simulator.documents import sign_document
from pushsum.testing.simulator.network import MessageFaults
from pushsum.wire.messages import DocumentDelivery, DocumentInventory
from tests.protocol.support import assert_converges_to, create_swarm, wait_until
from tests.protocol.test_generations import MODEL_VALUE, publish_model, wait_for_generation


def publish_settings(swarm, name, version=1, **changes):
    content = encode_settings(SignedSettings(version, replace(swarm.config.settings, **changes)))
    swarm.devices[name].install_document(sign_document(DocumentKind.SETTINGS, version, content))


def list_versions(swarm, names):
    return [swarm.devices[name].get_status().settings_version for name in names]


def wait_for_settings(swarm, names):
    wait_until(swarm, lambda: all(DocumentKind.SETTINGS in swarm.devices[name].documents.newest for name in names))
    assert set(list_versions(swarm, names)) == {1}


@pytest.mark.parametrize("fault", ["loss", "duplication", "reordering", "cut"])
def test_settings_and_generation_spread_under_message_faults(fault):
    swarm = create_swarm("abcdef")
    swarm.network.faults = MessageFaults(swarm.period_s, **{fault: 0.1})
    publish_settings(swarm, "b", round_period_s=swarm.period_s / 2)
    publish_model(swarm, "f")
    wait_for_settings(swarm, "abcdef")
    wait_for_generation(swarm, "abcdef")
    swarm.network.heal()
    assert_converges_to(swarm, MODEL_VALUE)


def test_sides_of_a_partition_that_cannot_mix_exchange_their_documents():
    swarm = create_swarm("abcdef")
    swarm.network.set_partition("abc")
    publish_settings(swarm, "a", round_period_s=swarm.period_s / 2)
    publish_model(swarm, "f")
    wait_for_settings(swarm, "abc")
    wait_for_generation(swarm, "def")
    assert list_versions(swarm, "def") == [0, 0, 0]
    swarm.network.heal()
    wait_for_settings(swarm, "def")
    wait_for_generation(swarm, "abc")
    assert_converges_to(swarm, MODEL_VALUE)


def test_documents_reach_a_late_peer_after_every_holder_lost_power():
    swarm = create_swarm("abc")
    swarm.devices["c"].stop()
    publish_settings(swarm, "a")
    publish_model(swarm, "a")
    for name in "ab":
        swarm.devices[name].stop(is_power_lost=True)
    for name in "abc":
        swarm.devices[name].start()
    wait_for_settings(swarm, "abc")
    assert_converges_to(swarm, MODEL_VALUE)


@pytest.mark.parametrize("message_type", [DocumentInventory, DocumentDelivery])
def test_lost_messages_are_repeated_until_all_peers_agree(message_type):
    swarm = create_swarm("ab")
    swarm.network.intercept = lambda _sender, _receiver, message: None if isinstance(message, message_type) else message
    publish_settings(swarm, "a")
    swarm.run_rounds(3)
    assert list_versions(swarm, "ab") == [1, 0]
    swarm.network.heal()
    wait_for_settings(swarm, "ab")
    swarm.run_rounds(3)
    counts = Counter()
    swarm.network.intercept = lambda _sender, _receiver, message: counts.update([type(message)]) or message
    swarm.run_rounds(3)
    assert counts and counts[DocumentInventory] == counts[DocumentDelivery] == 0


def test_repeated_inventories_cause_one_delivery():
    swarm = create_swarm("ab")
    counts = Counter()
    swarm.network.intercept = lambda _sender, _receiver, message: counts.update([type(message)])
    publish_settings(swarm, "a")
    (connection_id,) = swarm.devices["a"].node.sockets
    for _ in range(10):
        swarm.devices["a"].call(lambda core, now: core.handle_message(connection_id, DocumentInventory((0, 0, 0)), now))
    assert counts[DocumentDelivery] == 1


@pytest.mark.parametrize(
    ("message", "expected_refusal"),
    [
        (DocumentDelivery(DocumentKind.SETTINGS, b"\1" * 100), "not signed by the authority"),
        (DocumentDelivery(DocumentKind.SETTINGS, bytes(MAX_DOCUMENT_SIZE_BYTES + 1)), "a document has at most"),
        (DocumentInventory((0,) * 17), "an inventory has at most"),
    ],
)
def test_invalid_message_closes_the_connection_and_installs_nothing(message, expected_refusal):
    swarm = create_swarm("ab")
    device = swarm.devices["b"]
    (socket,) = device.node.sockets.values()
    device.node.handle_message(socket, message)
    assert expected_refusal in device.get_status().last_refusal
    assert socket.connection_id not in device.node.sockets and not device.documents.newest


def test_a_message_that_arrives_before_a_hello_keeps_its_connection():
    core = create_swarm("a").devices["a"].node.core
    now = core.node.clock.now
    core.handle_connected(-1000, "192.0.2.1", now)
    for second in range(60):
        core.handle_progress(-1000, now + second)
        core.advance(now + second)
    assert core.node.overlay.connections.get(-1000) is not None
