"""`--watch`: a live view on a terminal, and otherwise one result after another."""

import contextlib
import time
from collections.abc import Callable
from typing import TypeVar

import click
from rich.console import RenderableType
from rich.live import Live
from rich.text import Text

from pushsum.cli.output import describe_error, format_fields, is_json_mode, print_result
from pushsum.errors import InvalidInputError, PeerTimeoutError, PeerUnavailableError

T = TypeVar("T")
_MAX_INTERVAL_S = 86400


def check_interval(interval_s: float) -> None:
    if not 0 < interval_s <= _MAX_INTERVAL_S:
        raise InvalidInputError(f"--interval-s must be positive and at most {_MAX_INTERVAL_S}, got {interval_s}")


def watch_results(
    read_result: Callable[[], T],
    interval_s: float,
    print_text: Callable[[T], None],
    build_view: Callable[[T], RenderableType],
) -> None:
    """Show `read_result()` every `interval_s` until Ctrl-C, or the error while the peer is unavailable."""
    live = Live(auto_refresh=False)
    is_live = live.console.is_terminal and not is_json_mode()
    with contextlib.suppress(KeyboardInterrupt), live if is_live else contextlib.nullcontext():
        while True:
            try:
                if is_live:
                    live.update(build_view(read_result()), refresh=True)
                else:
                    print_text(read_result())
            except (PeerUnavailableError, PeerTimeoutError) as error:
                if is_live:
                    live.update(Text(format_fields(describe_error(error))), refresh=True)
                else:
                    print_result(describe_error(error))
            if not (is_live or is_json_mode()):
                click.echo()
            time.sleep(interval_s)
