"""`pushsum watch`."""

import contextlib
import itertools
import os
import pkgutil
import signal
import sys
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import click
from prometheus_client import CollectorRegistry, start_http_server

from pushsum.base.arrays import Tensors
from pushsum.base.hosts import join_address
from pushsum.cli.options import PATH_TYPE, credentials_option, require_seed_options, seeds_option
from pushsum.cli.output import json_option, print_result
from pushsum.cli.watching import check_interval
from pushsum.errors import DirectoryInUseError, InvalidInputError
from pushsum.identity.credentials import load_credentials
from pushsum.network.addresses import parse_address
from pushsum.peer.config import check_seeds, check_timeout
from pushsum.peer.interface import DEFAULT_TIMEOUT_S
from pushsum.reports.watch_directory import Sample, WatchDirectory
from pushsum.reports.watcher import Watcher
from pushsum.storage.files import LocalDirectory


@click.command()
@click.option(
    "--evaluate",
    "function_name",
    required=True,
    metavar="MODULE:FUNCTION",
    help="Takes a dict of NumPy arrays and returns the held-out loss. MODULE may be in the working directory.",
)
@click.option("--output-directory", type=PATH_TYPE, required=True, help="For the checkpoints, history and HTML page.")
@credentials_option
@seeds_option
@click.option("--interval-s", default=300.0, help="The time from the start of one sample to the next.")
@click.option("--sample-count", type=click.IntRange(1), help="Exit after this many samples.  [default: no limit]")
@click.option("--timeout-s", default=DEFAULT_TIMEOUT_S, help="How long each read waits for a peer that is current.")
@click.option(
    "--metrics-listen", default="127.0.0.1:9410", metavar="HOST:PORT", help="For Prometheus. Port 0 picks a free one."
)
@json_option
def command(
    function_name: str,
    output_directory: Path,
    credentials_path: Path | None,
    seeds: tuple[str, ...],
    interval_s: float,
    sample_count: int | None,
    timeout_s: float,
    metrics_listen: str,
) -> None:
    """Score the swarm's model at intervals, without joining, until SIGTERM or Ctrl-C. A restart resumes.

    The output directory gets best.safetensors, which has the lowest loss, latest.safetensors and report.html.
    To roll back, pass best.safetensors to `pushsum publish`.
    """
    credentials_path = require_seed_options(credentials_path, seeds)
    check_seeds(seeds)
    check_interval(interval_s)
    check_timeout("--timeout-s", timeout_s)
    swarm_id = load_credentials(credentials_path).swarm_id
    evaluate = _import_function(function_name)
    with contextlib.suppress(KeyboardInterrupt), _interrupt_on_sigterm(), _lock_directory(output_directory):
        directory = WatchDirectory(output_directory, swarm_id, function_name)
        watcher = Watcher(directory, evaluate, credentials_path, seeds, timeout_s)
        with _serve_gauges(watcher, metrics_listen) as address:
            print_result(
                {"metrics_address": address, "report_path": directory.report_path, "pid": os.getpid()},
                f"Writing {directory.report_path}, and serving http://{address}/metrics.",
            )
            due_at = time.monotonic()
            for _ in itertools.islice(itertools.count(), sample_count):
                time.sleep(max(0.0, due_at - time.monotonic()))
                due_at = time.monotonic() + interval_s
                print_result(sample := watcher.take_sample(), _format_sample(sample))


def _import_function(name: str) -> Callable[[Tensors], object]:
    if not all(name.partition(":")):
        raise InvalidInputError(f"--evaluate must be MODULE:FUNCTION, such as held_out:compute_loss, got {name!r}")
    if os.getcwd() not in sys.path:
        sys.path.insert(0, os.getcwd())
    try:
        with contextlib.redirect_stdout(sys.stderr):
            function: Callable[[Tensors], object] = pkgutil.resolve_name(name)
    except (Exception, SystemExit) as error:
        raise InvalidInputError(f"cannot import --evaluate {name}: {type(error).__name__}: {error}") from error
    if not callable(function):
        raise InvalidInputError(f"--evaluate {name} must be callable, got a {type(function).__name__}")
    return function


@contextlib.contextmanager
def _interrupt_on_sigterm() -> Iterator[None]:
    previous_handler = signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        yield
    finally:
        signal.signal(signal.SIGTERM, previous_handler)


@contextlib.contextmanager
def _lock_directory(path: Path) -> Iterator[None]:
    directory = LocalDirectory(path)
    try:
        directory.lock()
    except DirectoryInUseError:
        raise DirectoryInUseError(f"--output-directory {path} is in use by another watcher or a peer") from None
    except OSError as error:
        raise InvalidInputError(f"cannot open --output-directory {path}: {error.strerror}") from error
    try:
        yield
    finally:
        directory.unlock()


@contextlib.contextmanager
def _serve_gauges(watcher: Watcher, address: str) -> Iterator[str]:
    """Serve the gauges of `watcher` from a thread, also during an evaluation, and yield the bound address."""
    host, port = parse_address(address, allow_any_port=True)
    registry = CollectorRegistry()
    registry.register(watcher)
    try:
        server, _ = start_http_server(port, host, registry)
    except OSError as error:
        raise InvalidInputError(f"cannot listen on --metrics-listen {address}: {error}") from error
    with server:
        try:
            yield join_address(*server.socket.getsockname()[:2])
        finally:
            server.shutdown()


def _format_sample(sample: Sample) -> str:
    loss = "no loss" if sample.loss is None else f"loss {sample.loss:.6g}{' (best)' * sample.is_best}"
    source = "" if sample.generation is None else f", generation {sample.generation}, round {sample.round_index}"
    time_text = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(sample.time_s))
    return "\n  ".join([f"{time_text} {loss}{source}", *sample.errors])
