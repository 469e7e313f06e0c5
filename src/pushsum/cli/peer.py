"""`pushsum peer`."""

import asyncio
import contextlib
import os
import signal
import socket
from pathlib import Path
from typing import Any

import click

from pushsum.base.hosts import join_address
from pushsum.cli.logs import configure_logging
from pushsum.cli.options import PATH_TYPE, seeds_option
from pushsum.cli.output import is_json_mode, json_option, print_result
from pushsum.errors import InvalidInputError
from pushsum.network.addresses import open_listener, parse_address
from pushsum.network.shaping import Shaping
from pushsum.peer.config import DEFAULT_LISTEN_ADDRESS, PeerConfig
from pushsum.peer.driver import PeerDriver
from pushsum.peer.interface import DEFAULT_TIMEOUT_S
from pushsum.peer.process import serve_driver
from pushsum.peer.run_budget import Budget
from pushsum.peer.unix_socket import check_socket_path
from pushsum.tensors.safetensors_io import read_safetensors


@click.command()
@click.argument("data_directory", type=PATH_TYPE)
@click.option("--credentials", type=PATH_TYPE, required=True, help="This device's file from `pushsum enroll`.")
@click.option("--model", "model_path", type=PATH_TYPE, help="A safetensors file. Needed only on the first start.")
@click.option("--weight", type=float, help="The weight to join with, such as the number of examples.  [default: 1]")
@click.option("--adopt", is_flag=True, help="Contribute the swarm's current estimate instead of the model's values.")
@click.option("--join-timeout-s", default=DEFAULT_TIMEOUT_S, help="How long --adopt waits for an estimate.")
@seeds_option
@click.option("--listen", default=DEFAULT_LISTEN_ADDRESS, metavar="HOST:PORT", help="Port 0 picks a free one.")
@click.option("--advertise", metavar="HOST:PORT", help="The address that other peers dial, if it is not --listen.")
@click.option("--dial-only", is_flag=True, help="Accept no unsolicited connections. Overrides --listen.")
@click.option("--budget-network-bytes", type=float, help="The most that the peer sends, such as 200e6.")
@click.option("--budget-download-bytes", type=float, help="The most that the peer receives.")
@click.option("--budget-disk-bytes", type=float, help="The most that the peer writes to DATA_DIRECTORY.")
@click.option("--budget-duration-s", type=float, help="The time over which those bytes are spread, across restarts.")
@click.option("--socket", "socket_path", type=PATH_TYPE, help="The local API.  [default: DATA_DIRECTORY.sock]")
@click.option("--metrics-listen", metavar="HOST:PORT", help="Also serve /metrics over unauthenticated TCP.")
@click.option("--log-level", type=click.Choice(["debug", "info", "warning", "error"]), default="info")
@click.option("--slowdown", default=1.0, help="For tests: act this many times slower.")
@click.option("--bandwidth-bits-per-s", type=float, help="For tests: limit the link in each direction.")
@click.option("--delay-s", default=0.0, help="For tests: delay everything that the peer sends.")
@json_option
def command(
    socket_path: Path | None,
    metrics_listen: str | None,
    model_path: Path | None,
    dial_only: bool,
    log_level: str,
    slowdown: float,
    bandwidth_bits_per_s: float | None,
    delay_s: float,
    budget_network_bytes: float | None,
    budget_download_bytes: float | None,
    budget_disk_bytes: float | None,
    budget_duration_s: float | None,
    **arguments: Any,
) -> None:
    """Run a peer on DATA_DIRECTORY until SIGTERM, Ctrl-C, `pushsum suspend` or `pushsum leave`.

    The first start joins the swarm and later ones resume. One line is printed when the local API is ready.
    With --json, the logs on standard error are JSON too.
    """
    configure_logging(log_level, is_json=is_json_mode())
    socket_path = socket_path or Path(os.path.abspath(arguments["data_directory"]) + ".sock")
    arguments["shaping"] = Shaping(slowdown, bandwidth_bits_per_s, delay_s)
    if budget_duration_s is not None:
        arguments["budget"] = Budget(
            duration_s=budget_duration_s,
            network_bytes=budget_network_bytes,
            download_bytes=budget_download_bytes,
            disk_bytes=budget_disk_bytes,
        )
    elif (budget_network_bytes, budget_download_bytes, budget_disk_bytes) != (None, None, None):
        raise InvalidInputError("the limits of a budget need --budget-duration-s")
    if dial_only:
        arguments["listen"] = None
    # A signal cancels the task, and that is a normal exit.
    with contextlib.suppress(asyncio.CancelledError):
        asyncio.run(_run_peer(arguments, model_path, socket_path, metrics_listen))


async def _run_peer(
    arguments: dict[str, Any], model_path: Path | None, socket_path: Path, metrics_listen: str | None
) -> None:
    cancel_task_on_signals()
    # Everything that can be refused comes before the join, which cannot be undone.
    check_socket_path(socket_path)
    metrics_listener = await _open_metrics_listener(metrics_listen) if metrics_listen else None
    with metrics_listener or contextlib.nullcontext():
        # No variable holds the model, so its memory is freed once the peer has opened.
        driver = await PeerDriver.open(
            PeerConfig(**arguments, model=read_safetensors(model_path) if model_path else None)
        )
        result = {
            "address": driver.address,
            "socket_path": socket_path,
            "metrics_address": join_address(*metrics_listener.getsockname()[:2]) if metrics_listener else None,
            "pid": os.getpid(),
        }
        reachability = f"at {driver.address}" if driver.address else "(dial-only)"
        text = f"Peer is ready {reachability}, with its local API on {socket_path}."
        await serve_driver(
            driver, socket_path, metrics_listener=metrics_listener, on_ready=lambda: print_result(result, text)
        )


def cancel_task_on_signals() -> None:
    task = asyncio.current_task()

    def cancel_task() -> None:
        # A second cancellation would interrupt the clean-up.
        if task and not task.cancelling():
            task.cancel()

    for signal_number in (signal.SIGTERM, signal.SIGINT):
        asyncio.get_running_loop().add_signal_handler(signal_number, cancel_task)


async def _open_metrics_listener(address: str) -> socket.socket:
    try:
        return await open_listener(*parse_address(address, allow_any_port=True))
    except OSError as error:
        raise InvalidInputError(f"cannot listen on --metrics-listen {address}: {error}") from error
