"""Reads the model, the fleet metrics or the list of devices from a running swarm, without joining it."""

import asyncio
import os
from collections.abc import Awaitable, Callable, Collection, Sequence
from typing import TypeVar

import numpy as np

from pushsum.base.limits import compute_backoff_s
from pushsum.codec.vectors import decode_vector
from pushsum.core.audit import DeviceReport
from pushsum.errors import InvalidInputError, PeerStateError, PeerTimeoutError, PeerUnavailableError, ProtocolError
from pushsum.identity.credentials import load_credentials
from pushsum.metrics.history import decode_metrics
from pushsum.metrics.results import MAX_WINDOW_COUNT, FleetMetrics, check_window_count
from pushsum.network.audit_reports import decode_report
from pushsum.network.request_client import DEFAULT_REQUEST_TIMEOUT_S, BudgetedPeerError, RequestClient, run_requests
from pushsum.peer.config import check_path, check_seeds, check_timeout
from pushsum.peer.interface import DEFAULT_TIMEOUT_S
from pushsum.peer.system_clock import read_clock
from pushsum.results import Estimate
from pushsum.serialization import DecodeError
from pushsum.tensors.schema import MAX_PARAMETER_COUNT
from pushsum.tensors.stripes import MAX_STRIPE_COUNT, split_stripes
from pushsum.wire.messages import MAX_SCALAR_MESSAGE_SIZE_BYTES, AuditReply, AuditRequest, ExportReply, ExportRequest
from pushsum.wire.messages.metrics import MetricsReply, MetricsRequest

T = TypeVar("T")
_MIN_RETRY_DELAY_S, _MAX_RETRY_DELAY_S = 0.05, 1.0
# The model's size is not known in advance.
_MAX_EXPORT_SIZE_BYTES = MAX_SCALAR_MESSAGE_SIZE_BYTES + 8 * MAX_PARAMETER_COUNT


def fetch_estimate(
    *, credentials: str | os.PathLike[str], seeds: Sequence[str], timeout_s: float = DEFAULT_TIMEOUT_S
) -> Estimate:
    """Download the estimate of the first of `seeds` that is current. `credentials` is any enrolled device's file.

    Its `round_index` is on the swarm's round counter, so it is not a valid `base` for an update.
    Raises PeerUnavailableError if no seed answers, and PeerTimeoutError if none is current within `timeout_s`.
    """

    async def read_estimate(client: RequestClient, address: str) -> Estimate:
        reply = await client.fetch_reply(address, ExportRequest(), ExportReply)
        if reply.refusal is not None:
            raise PeerStateError(f"{reply.refusal:.200}")
        return _decode_export(reply)

    return _read_any_seed(read_estimate, "a current estimate", credentials, seeds, timeout_s, _MAX_EXPORT_SIZE_BYTES)


def fetch_fleet_metrics(
    *,
    credentials: str | os.PathLike[str],
    seeds: Sequence[str],
    window_count: int = MAX_WINDOW_COUNT,
    timeout_s: float = DEFAULT_TIMEOUT_S,
) -> FleetMetrics:
    """Return `get_fleet_metrics(window_count)` of the first of `seeds` that answers, or raise PeerUnavailableError."""
    check_window_count(window_count)

    async def read_metrics(client: RequestClient, address: str) -> FleetMetrics:
        reply = await client.fetch_reply(address, MetricsRequest(window_count), MetricsReply)
        if not reply.report:
            raise PeerStateError("it is still fetching windows from its neighbors")
        return decode_metrics(reply.report)

    return _read_any_seed(read_metrics, "fleet metrics", credentials, seeds, timeout_s, MAX_SCALAR_MESSAGE_SIZE_BYTES)


def fetch_devices(
    *, credentials: str | os.PathLike[str], seeds: Sequence[str], timeout_s: float = DEFAULT_TIMEOUT_S
) -> tuple[DeviceReport, ...]:
    """Return the joins that the first of `seeds` that is current knows. A dedicated seed asks one of its peers."""

    async def read_devices(client: RequestClient, address: str) -> tuple[DeviceReport, ...]:
        reply = await client.fetch_reply(address, AuditRequest((), should_list_devices=True), AuditReply)
        try:
            report = decode_report(reply.report)
        except DecodeError as error:
            raise ProtocolError(f"its report is invalid: {error}") from error
        if not report.devices:
            raise PeerStateError("it is not current, or lacks joins")
        return report.devices

    return _read_any_seed(read_devices, "its devices", credentials, seeds, timeout_s, MAX_SCALAR_MESSAGE_SIZE_BYTES)


def _read_any_seed(
    read_seed: Callable[[RequestClient, str], Awaitable[T]],
    description: str,
    credentials: str | os.PathLike[str],
    seeds: Sequence[str],
    timeout_s: float,
    max_reply_size_bytes: int,
) -> T:
    """Try `seeds` in order, and repeat until `timeout_s` while `read_seed` raises PeerStateError for any of them.

    Peers with a budget are read last, and only if `_may_spend_budget`.
    """
    check_path("credentials", credentials)
    check_seeds(seeds)
    check_timeout("timeout_s", timeout_s)
    if not seeds:
        raise InvalidInputError("seeds must have at least one address")
    deadline = read_clock() + timeout_s

    def is_late() -> bool:
        return read_clock() >= deadline - timeout_s / 2

    async def poll_seeds(client: RequestClient) -> T:
        retry_count = 0
        # Those that a seed has named and that gave no answer, which can take a whole request timeout each.
        failed_hosts: set[str] = set()
        while True:
            for needs_unbudgeted_peer in (True, False):
                client.needs_unbudgeted_peer = needs_unbudgeted_peer
                errors: dict[str, Exception] = {}
                addresses = list(dict.fromkeys(seeds))
                for address in addresses:
                    if address in failed_hosts or (address not in seeds and failed_hosts and is_late()):
                        continue
                    try:
                        return await read_seed(client, address)
                    except (PeerUnavailableError, PeerStateError, ProtocolError) as error:
                        errors[address] = error
                        if isinstance(error, PeerUnavailableError) and address not in seeds:
                            failed_hosts.add(address)
                        if isinstance(error, BudgetedPeerError) and address in seeds:
                            addresses += [each for each in error.addresses if each not in addresses]
                if not _may_spend_budget(errors.values(), is_late=is_late()):
                    break
            message = f"no seed sent {description}: " + "; ".join(f"{seed}: {each}" for seed, each in errors.items())
            if not any(isinstance(each, PeerStateError) for each in errors.values()):
                raise PeerUnavailableError(message)
            if read_clock() >= deadline:
                raise PeerTimeoutError(f"after timeout_s={timeout_s:g}, {message}")
            delay_s = compute_backoff_s(_MIN_RETRY_DELAY_S, retry_count, _MAX_RETRY_DELAY_S)
            await asyncio.sleep(min(delay_s, deadline - read_clock()))
            retry_count += 1

    return run_requests(poll_seeds, load_credentials(credentials), DEFAULT_REQUEST_TIMEOUT_S, max_reply_size_bytes)


def _may_spend_budget(errors: Collection[Exception], *, is_late: bool) -> bool:
    """Return whether to ask the peers with a budget. Until `is_late`, one without that is not ready is awaited.

    A seed that has relayed to such a peer may have others too, although it has raised no BudgetedPeerError.
    """
    state_errors = [each for each in errors if isinstance(each, PeerStateError)]
    return bool(state_errors) and (is_late or all(isinstance(each, BudgetedPeerError) for each in state_errors))


def _decode_export(reply: ExportReply) -> Estimate:
    schema, stripe_count = reply.schema, len(reply.stripes)
    if not 0 < stripe_count <= min(MAX_STRIPE_COUNT, schema.size):
        raise ProtocolError(f"a model of {schema.size} parameters cannot have {stripe_count} stripes")
    values = np.empty(schema.size, schema.estimate_dtype)
    for stripe, data in zip(split_stripes(schema.bounds, stripe_count), reply.stripes, strict=True):
        stripe.select(values)[:] = decode_vector(data, stripe.bounds)
    return Estimate(schema.unflatten(values), reply.swarm_round_index, True, reply.generation_number)
