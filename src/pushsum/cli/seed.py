"""`pushsum seed`."""

import asyncio
import contextlib
import logging
import os
import resource
from pathlib import Path
from typing import Any

import click

from pushsum.cli.logs import configure_logging
from pushsum.cli.options import PATH_TYPE
from pushsum.cli.output import is_json_mode, json_option, print_result
from pushsum.cli.peer import cancel_task_on_signals
from pushsum.cli.watching import check_interval
from pushsum.network.transport import MAX_SEED_CONNECTION_COUNT
from pushsum.seed.driver import run_seed

# Inbound connections leave an eighth of the limit free.
_DESCRIPTOR_COUNT = MAX_SEED_CONNECTION_COUNT * 5 // 4
_logger = logging.getLogger(__name__)


@click.command()
@click.argument("data_directory", type=PATH_TYPE)
@click.option("--credentials", type=PATH_TYPE, required=True, help="This host's file from `pushsum enroll`.")
@click.option("--listen", default="0.0.0.0:7400", metavar="HOST:PORT", help="Port 0 picks a free one.")
@click.option("--advertise", metavar="HOST:PORT", help="The address that peers dial, if it is not --listen.")
@click.option("--seed", "seeds", multiple=True, metavar="HOST:PORT", help="Another `pushsum seed`. May be repeated.")
@click.option("--relay-bytes-per-s", type=float, help="The most that the seed relays.  [default: no limit]")
@click.option("--interval-s", default=60.0, help="How often the connections and counters are logged.")
@click.option("--log-level", type=click.Choice(["debug", "info", "warning", "error"]), default="info")
@json_option
def command(data_directory: Path, interval_s: float, log_level: str, **arguments: Any) -> None:
    """Run a dedicated seed until SIGTERM or Ctrl-C. It introduces peers and relays, and has no model or weight.

    DATA_DIRECTORY caches the signed documents, and may be deleted while the seed is stopped.
    One line is printed when the seed is ready.
    """
    configure_logging(log_level, is_json=is_json_mode())
    check_interval(interval_s)
    _raise_descriptor_limit()
    # A signal cancels the task, and that is a normal exit.
    with contextlib.suppress(asyncio.CancelledError):
        asyncio.run(_serve_seed(data_directory, interval_s, arguments))


async def _serve_seed(data_directory: Path, interval_s: float, arguments: dict[str, Any]) -> None:
    cancel_task_on_signals()
    async with run_seed(data_directory, **arguments) as seed:
        print_result({"address": seed.address, "pid": os.getpid()}, f"Seed is ready at {seed.address}.")
        while True:
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(seed.wait_closed(), interval_s)
            status = seed.get_status()
            _logger.info("status: %s", " ".join(f"{name}={value}" for name, value in status.items()), extra=status)


def _raise_descriptor_limit() -> None:
    """Raise the soft RLIMIT_NOFILE, which is often 1,024, towards the hard one."""
    soft_limit, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    limit = _DESCRIPTOR_COUNT if hard_limit == resource.RLIM_INFINITY else min(hard_limit, _DESCRIPTOR_COUNT)
    if 0 <= soft_limit < limit:
        with contextlib.suppress(OSError, ValueError):
            resource.setrlimit(resource.RLIMIT_NOFILE, (limit, hard_limit))
    if 0 <= (limit := resource.getrlimit(resource.RLIMIT_NOFILE)[0]) < _DESCRIPTOR_COUNT:
        _logger.warning("RLIMIT_NOFILE is %d, so the seed accepts at most %d connections", limit, limit * 7 // 8)
