"""Real peers beside a process that emulates a later release."""

import contextlib
import json
import subprocess
import sys
import typing

import pytest
from click.testing import CliRunner

from pushsum import Client, PeerTimeoutError, describe_health
from pushsum.cli.main import main
from pushsum.cluster.ports import PortAllocator
from pushsum.tensors.safetensors_io import write_safetensors
from pushsum.wire.messages import DocumentDelivery, DocumentInventory, Message
from pushsum.wire.versions import PROTOCOL_VERSION, get_inventory_tag
from tests.peer.support import create_model, wait_for_average, wait_until
from tests.peer.test_revocation import revoke_device, wait_for_list

NEXT_VERSION_PATCH = """
from pushsum.network import framing
from pushsum.wire import versions

framing.PROTOCOL_VERSION = versions.PROTOCOL_VERSION = versions.PROTOCOL_VERSION + 1
framing.PREAMBLE = framing.MAGIC + bytes([versions.PROTOCOL_VERSION])
"""
# The document messages of version 3 have the tags 54 and 55.
VERSION_3_PATCH = """
import dataclasses, typing
from pushsum.network import framing
from pushsum.serialization import Serializer
from pushsum.wire import messages

framing.PROTOCOL_VERSION, framing.PREAMBLE = 3, framing.MAGIC + bytes([3])
documents = messages.DocumentInventory, messages.DocumentDelivery
others = [each for each in typing.get_args(messages.Message) if each not in documents]
others += [dataclasses.make_dataclass("Unused", []) for _ in range(54 - len(others))]
serializer = Serializer(typing.Union[(*others[:54], *documents)], messages.MAX_HEADER_SIZE_BYTES)
vars(messages.MESSAGE_SERIALIZER).update(vars(serializer))
"""
# Every message gets two more fields, and is preceded by a message with a new tag.
EXTENDED_MESSAGES_PATCH = """
import dataclasses, typing
from pushsum.peer import batch
from pushsum.overlay import connections
from pushsum.wire import messages
from pushsum.serialization import Serializer

added_fields = [("added_data", bytes, b"added"), ("added_count", int, 7)]
extended = {
    base: dataclasses.make_dataclass(base.__name__, added_fields, bases=(base,), frozen=True)
    for base in typing.get_args(messages.Message)
}
Added = dataclasses.make_dataclass("Added", added_fields)
serializer = Serializer(typing.Union[(*extended.values(), Added)], messages.MAX_HEADER_SIZE_BYTES)
send_message = connections.Connections.send

def encode_extended_message(message):
    values = [getattr(message, field.name) for field in dataclasses.fields(message)]
    return serializer.encode(extended.get(type(message), Added)(*values))

def send_extended_messages(self, connection, message, **options):
    for each in (Added(), message):
        send_message(self, connection, each, **options)

batch.MESSAGE_SERIALIZER.encode = encode_extended_message
connections.Connections.send = send_extended_messages
"""
PEER_SCRIPT = """
import sys
from pushsum import Peer
from tests.peer.support import create_model

with Peer(sys.argv[1], credentials=sys.argv[2], model=create_model(3.0), listen=sys.argv[3]):
    print("ready", flush=True)
    sys.stdin.read()
"""


@pytest.fixture
def run_patched_peer(swarm, tmp_path, pytestconfig):
    """Return a context manager that runs one peer with the value 3, always at the address that it yields."""
    credentials_path = swarm.enroll_device("patched")

    @contextlib.contextmanager
    def run_peer(patch):
        command = [sys.executable, "-c", patch + PEER_SCRIPT, tmp_path / "patched", credentials_path, address]
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        with subprocess.Popen(command, cwd=pytestconfig.rootpath, **pipes) as process:
            assert process.stdout.readline() == b"ready\n"
            yield address

    with contextlib.closing(PortAllocator("127.0.0.1", None, 1)) as ports:
        address = f"127.0.0.1:{ports.allocate_port(0)}"
        yield run_peer


def test_release_with_added_fields_and_messages_mixes(open_peer, run_patched_peer):
    with run_patched_peer(EXTENDED_MESSAGES_PATCH) as address:
        peer = open_peer(value=1.0, seeds=[address])
        wait_for_average([peer], 2.0)
        status = peer.get_status()
    assert status.counters["unknown_messages"] > 0
    assert (status.last_refusal, status.incompatible_version) == (None, None)


def test_another_version_is_reported_and_its_address_is_rechecked(open_peer, run_patched_peer):
    with run_patched_peer(NEXT_VERSION_PATCH) as address:
        peer = open_peer(value=1.0, seeds=[address], listen=None)
        wait_until(lambda: peer.get_status().incompatible_contact_count == 1)
        status = peer.get_status()
    assert (status.protocol_version, status.incompatible_version) == (PROTOCOL_VERSION, PROTOCOL_VERSION + 1)
    assert f"the newer version {PROTOCOL_VERSION + 1}" in describe_health(status).network
    assert not status.is_current
    with run_patched_peer(""):
        wait_for_average([peer], 2.0)
        assert peer.get_status().incompatible_contact_count == 0


def test_a_revocation_crosses_a_version_split(swarm, open_peer, run_patched_peer, tmp_path):
    swarm.enroll_device("stolen")
    revoke_device(swarm, "stolen")
    with run_patched_peer(NEXT_VERSION_PATCH) as address:
        peer = open_peer(seeds=[address], listen=None)
        wait_until(lambda: peer.get_status().incompatible_contact_count == 1)
        wait_until((tmp_path / "patched" / "revocations.crl").exists)


@pytest.mark.parametrize("patch", [NEXT_VERSION_PATCH, VERSION_3_PATCH], ids=["next", "3"])
def test_revocations_cross_a_split_in_both_directions(swarm, open_peer, run_patched_peer, tmp_path, patch):
    for name in ("first", "second"):
        swarm.enroll_device(name)
    # Credentials carry the newest list, so the receivers are enrolled before the revocations.
    open_peer("receiver").close()
    with run_patched_peer(patch) as address:
        sender = open_peer(seeds=[address], listen=None)
        wait_until(lambda: sender.get_status().incompatible_contact_count == 1)
        for name in ("first", "second"):
            sender.install_revocation_list(data := revoke_device(swarm, name))
            wait_for_list(tmp_path / "patched", data)
        sender.close()
        receiver = open_peer("receiver", seeds=[address], listen=None)
        wait_for_list(tmp_path / "receiver", data)
        assert receiver.get_status().incompatible_contact_count == 1


def test_both_document_messages_keep_their_tags():
    """Peers of every later version must decode them."""
    tag = get_inventory_tag(PROTOCOL_VERSION)
    assert typing.get_args(Message)[tag : tag + 2] == (DocumentInventory, DocumentDelivery)
    assert tag == get_inventory_tag(4) == 15


def test_adoption_through_incompatible_seeds_names_both_versions(open_peer, run_patched_peer):
    expected_message = f"protocol version {PROTOCOL_VERSION + 1}, this peer uses {PROTOCOL_VERSION}"
    with run_patched_peer(NEXT_VERSION_PATCH) as address, pytest.raises(PeerTimeoutError, match=expected_message):
        open_peer(seeds=[address], adopt=True, join_timeout_s=3)


def test_publishing_on_each_side_of_a_split_signs_one_generation(swarm, run_patched_peer, tmp_path):
    def publish_model(*options):
        result = CliRunner().invoke(
            main, ["publish", str(swarm.directory), str(tmp_path / "model"), "--json", *options]
        )
        return json.loads(result.stdout)["number"]

    write_safetensors(tmp_path / "model", create_model(5.0))
    command = [sys.executable, "-m", "pushsum", "peer", tmp_path / "peer", "--dial-only", "--json"]
    command += ["--credentials", swarm.enroll_device(), "--model", tmp_path / "model", "--seed"]
    with contextlib.ExitStack() as stack:
        address = stack.enter_context(run_patched_peer(NEXT_VERSION_PATCH))
        process = stack.enter_context(subprocess.Popen([*command, address], stdout=subprocess.PIPE))
        stack.callback(process.terminate)
        process.stdout.readline()
        peer = Client(tmp_path / "peer.sock")
        wait_until(lambda: peer.get_status().incompatible_version)
        assert publish_model(f"--output={tmp_path / 'other-side.generation'}") == 1
        assert publish_model(f"--socket={tmp_path / 'peer.sock'}") == peer.get_status().generation == 1
        assert publish_model(f"--socket={tmp_path / 'peer.sock'}") == peer.get_status().generation == 2


def test_publishing_to_a_peer_of_another_version_signs_one_generation_before_it_has_met_any(swarm, tmp_path):
    def publish_model(option):
        result = CliRunner().invoke(main, ["publish", str(swarm.directory), str(tmp_path / "model"), "--json", option])
        return json.loads(result.stdout)["number"]

    write_safetensors(tmp_path / "model", create_model(5.0))
    script = NEXT_VERSION_PATCH + "from pushsum.cli.main import main\nmain()"
    command = [sys.executable, "-c", script, "peer", tmp_path / "peer", "--dial-only", "--json"]
    command += ["--credentials", swarm.enroll_device(), "--model", tmp_path / "model"]
    with contextlib.ExitStack() as stack:
        process = stack.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE))
        stack.callback(process.terminate)
        process.stdout.readline()
        peer = Client(tmp_path / "peer.sock")
        status = peer.get_status()
        assert (status.protocol_version, status.incompatible_version) == (PROTOCOL_VERSION + 1, None)
        assert publish_model(f"--output={tmp_path / 'other-side.generation'}") == 1
        assert publish_model(f"--socket={tmp_path / 'peer.sock'}") == peer.get_status().generation == 1
        assert publish_model(f"--socket={tmp_path / 'peer.sock'}") == peer.get_status().generation == 2
