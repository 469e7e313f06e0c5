"""Which peers a query asks if those without a budget do not answer."""

import functools

import pytest

from pushsum import PeerStateError, PeerUnavailableError
from pushsum.network.request_client import DEFAULT_REQUEST_TIMEOUT_S, BudgetedPeerError
from pushsum.peer import remote
from pushsum.wire.messages import MAX_SCALAR_MESSAGE_SIZE_BYTES

TIMEOUT_S = 30


@pytest.fixture
def run_query(credentials_path, monkeypatch):
    """Return a function that returns the requested addresses. Each failed request takes the whole request timeout."""
    addresses = []

    async def request_seed(client, address, seed_error, phone_errors):
        if not client.needs_unbudgeted_peer:
            if phone_errors:
                raise phone_errors.pop()
            return addresses
        addresses.append(address)
        raise seed_error if address == "seed:1" else PeerUnavailableError("no answer")

    def query_seed(seed_error, *phone_errors):
        read_seed = functools.partial(request_seed, seed_error=seed_error, phone_errors=list(phone_errors))
        arguments = "a reply", credentials_path, ["seed:1"], TIMEOUT_S, MAX_SCALAR_MESSAGE_SIZE_BYTES
        return remote._read_any_seed(read_seed, *arguments)

    monkeypatch.setattr(remote, "read_clock", lambda: len(addresses) * DEFAULT_REQUEST_TIMEOUT_S)
    return query_seed


def test_a_seeds_stale_client_without_a_budget_delays_a_query_for_half_of_its_timeout(run_query):
    assert run_query(PeerStateError("not current")) == ["seed:1", "seed:1"]


def test_silent_hosts_that_a_seed_names_are_skipped_after_half_of_the_timeout(run_query):
    error = BudgetedPeerError("no unbudgeted peer is connected", [f"host:{port}" for port in range(1, 5)])
    assert run_query(error) == ["seed:1", "host:1"]


def test_a_retry_skips_a_silent_host(run_query):
    error = BudgetedPeerError("no unbudgeted peer is connected", ["host:1"])
    assert run_query(error, PeerStateError("not current")) == ["seed:1", "host:1", "seed:1"]
