"""Expiry and revocation cut the connections that no listener has accepted: punched and tunnelled ones."""

import time

import pytest

from pushsum.identity.authority import open_authority
from pushsum.identity.credentials import load_credentials
from pushsum.identity.document_store import DocumentStore
from pushsum.network.events import Connected, Disconnected, FrameReceived
from tests.network.support import run_async

CARRIER_ID, CONNECTION_ID, TOKEN = 1, 2, 7
pytestmark = [pytest.mark.parametrize("kind", ["punch", "tunnel"]), pytest.mark.parametrize("is_client", [False, True])]


async def open_endpoints(open_endpoint, swarm, directory):
    """Return the endpoint under test, a remote one whose certificate expires first, and their common neighbor."""
    with open_authority(swarm.directory) as authority:
        (enrollment,) = authority.enroll_devices({"remote": directory / "remote.credentials"}, validity_days=1)
    credentials_path = swarm.enroll_device()
    documents = DocumentStore(load_credentials(credentials_path))
    local, remote = await open_endpoint(credentials_path, documents=documents), await open_endpoint(enrollment.path)
    local.documents, remote.expiry_time = documents, enrollment.expires_at.timestamp()
    neighbor = await open_endpoint()
    for endpoint in (local, remote):
        endpoint.transport.dial(CARRIER_ID, neighbor.address, from_punch_port=True)
        endpoint.punch_address = (await endpoint.take_event(Connected)).local_address
        await neighbor.take_event(Connected)
    return local, remote, neighbor


async def connect_endpoints(local, remote, neighbor, kind, is_client):
    if kind == "tunnel":
        neighbor.transport.relay(CONNECTION_ID, TOKEN, -1, -2)
        local.transport.open_tunnel(CONNECTION_ID, TOKEN, CARRIER_ID, is_client)
        remote.transport.open_tunnel(CONNECTION_ID, TOKEN, CARRIER_ID, not is_client)
    else:
        local.transport.punch(CONNECTION_ID, TOKEN, [remote.punch_address], is_client)
        remote.transport.punch(CONNECTION_ID, TOKEN, [local.punch_address], not is_client)
    remote.transport.send_frames([(CONNECTION_ID, [b"valid"])])
    assert (await local.take_event(FrameReceived)).frame == b"valid"


async def assert_refused(endpoint, expected_refusal):
    event = await endpoint.take_event(Disconnected)
    assert event.connection_id == CONNECTION_ID and expected_refusal in event.refusal
    assert not any(isinstance(event, FrameReceived | Disconnected) for event in endpoint.events)


@pytest.mark.parametrize("is_idle", [False, True])
@run_async
async def test_expiry_cuts_an_open_connection(open_endpoint, swarm, tmp_path, monkeypatch, kind, is_client, is_idle):
    local, remote, neighbor = await open_endpoints(open_endpoint, swarm, tmp_path)
    monkeypatch.setattr(time, "time", lambda: remote.expiry_time - (0.01 if is_idle else 3600))
    await connect_endpoints(local, remote, neighbor, kind, is_client)
    # All three share the clock. Only `local` may enforce the expiry, or another could close the connection first.
    for endpoint in (remote, neighbor):
        for connection in endpoint.transport._connections.values():
            monkeypatch.setattr(connection, "_check_expiry", lambda: None)
    monkeypatch.setattr(time, "time", lambda: remote.expiry_time + 1)
    if not is_idle:
        remote.transport.send_frames([(CONNECTION_ID, [b"late"])])
    await assert_refused(local, "the remote peer's certificate (remote) expired")


@run_async
async def test_revocation_cuts_an_open_connection(open_endpoint, swarm, tmp_path, kind, is_client):
    local, remote, neighbor = await open_endpoints(open_endpoint, swarm, tmp_path)
    await connect_endpoints(local, remote, neighbor, kind, is_client)
    remote.transport.send_frames([(CONNECTION_ID, [b"late"])])
    with open_authority(swarm.directory) as authority:
        local.documents.install_document(authority.revoke_devices(["remote"]))
    local.transport.cut_revoked_connections()
    await assert_refused(local, "is revoked")
