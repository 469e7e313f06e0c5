"""`pushsum status`."""

import contextlib
import textwrap
import time
from collections.abc import Iterator
from pathlib import Path

import click
from rich.console import Group
from rich.live import Live
from rich.table import Table
from rich.text import Text

from pushsum.cli.options import socket_argument
from pushsum.cli.output import convert_to_json, describe_error, format_fields, is_json_mode, json_option, print_result
from pushsum.errors import InvalidInputError, PeerUnavailableError
from pushsum.peer.client import Client
from pushsum.results import Status

_MAX_INTERVAL_S = 86400
_LIVE_VIEW_WIDTH, _LIVE_VIEW_HEIGHT = 80, 24
# These are constant, too wide for a column, or in the summary.
_FIELDS_HIDDEN_IN_LIVE_VIEW = {
    *("round_period_s", "staleness_limit_rounds", "parameter_count", "partner_joined_weights", "last_refusal"),
    *("address", "is_current", "is_stale", "rounds_since_mix", "is_waiting_for_weight"),
    *("group_id", "group_size", "owned_stripe_count", "reachability", "relayed_connection_count"),
    *("generation", "pending_generation"),
    *("is_throttled", "is_budget_spent", "budget_remaining_s"),
    *("budget_remaining_network_bytes", "budget_remaining_disk_bytes"),
}


@click.command()
@socket_argument
@click.option("--watch", is_flag=True, help="Refresh until Ctrl-C, also across restarts of the peer.")
@click.option("--interval-s", default=1.0, help="The refresh period of --watch.")
@json_option
def command(socket_path: Path, watch: bool, interval_s: float) -> None:
    """Show the health, weights and counters of the peer that listens on SOCKET.

    With --watch and --json, each refresh prints one line.
    """
    if not 0 < interval_s <= _MAX_INTERVAL_S:
        raise InvalidInputError(f"--interval-s must be positive and at most {_MAX_INTERVAL_S}, got {interval_s}")
    client = Client(socket_path)
    if not watch:
        _print_status(client.get_status())
        return
    live = Live(auto_refresh=False)
    with contextlib.suppress(KeyboardInterrupt):
        if is_json_mode() or not live.console.is_terminal:
            for status in _poll_status(client, interval_s):
                _print_status(status, end="\n")
        else:
            with live:
                for status in _poll_status(client, interval_s):
                    live.update(build_live_view(status), refresh=True)


def summarize_health(status: Status) -> str:
    group = "none yet"
    if status.group_id is not None:
        group = f"{status.group_id}, {_format_count(status.group_size, 'member')}; "
        group += f"this peer owns {_format_count(status.owned_stripe_count, 'stripe')}"
    # Before the first publish, `rounds_since_mix` counts from the join, as `round_index` does.
    has_published = status.is_current or status.is_stale or int(status.rounds_since_mix) < status.round_index
    publish = f"{status.rounds_since_mix * status.round_period_s:.1f} s ago" if has_published else "none yet"
    if status.phase == "active" and (pending_count := status.update_count - status.mixed_update_index):
        publish += f"; {_format_count(pending_count, 'update')} not known to be published"
    if status.is_waiting_for_weight:
        publish += "; the group has too little weight to take updates"
    network = f"{status.reachability}, {status.address or 'dial-only'}; "
    network += f"{_format_count(status.connection_count, 'connection')}, {status.relayed_connection_count} relayed"
    estimate = _describe_estimate(status)
    if status.generation or status.pending_generation:
        estimate += f"; generation {status.generation}"
    if status.pending_generation:
        estimate += f", downloading {status.pending_generation}"
    summary = {"Estimate:": estimate, "Network:": network, "Group:": group, "Last publish:": publish}
    if status.budget_remaining_s is not None:
        summary["Budget:"] = _describe_budget(status)
    return format_fields(summary)


def build_live_view(status: Status | PeerUnavailableError) -> Group:
    """Lay out a status for a terminal of 80 by 24 characters, with as many counters as fit in a second column."""
    if not isinstance(status, Status):
        return Group(Text(format_fields(describe_error(status))))
    header = summarize_health(status).splitlines()
    if status.last_refusal:
        header.append(format_fields({"Last refusal:": status.last_refusal}))
    row_count = max(1, _LIVE_VIEW_HEIGHT - sum(len(textwrap.wrap(line, _LIVE_VIEW_WIDTH)) for line in header))
    fields = {name: value for name, value in convert_to_json(status).items() if name not in _FIELDS_HIDDEN_IN_LIVE_VIEW}
    # The totals of the network and the disk come last.
    counters = dict(list(fields.pop("counters").items())[-row_count:])
    grid = Table.grid(padding=(0, 2))
    grid.add_row(Text(format_fields(fields), no_wrap=True), Text(format_fields(counters), no_wrap=True))
    return Group(*map(Text, header), grid)


def _describe_estimate(status: Status) -> str:
    if status.is_current:
        return "current"
    if status.phase == "joining":
        return "not current: waiting for an estimate to adopt"
    if status.phase == "dormant":
        return "not current: dormant to stay within the budget"
    if status.connection_count == 0:
        return "not current: no other peer is reachable"
    if status.pending_generation:
        return "not current: the model has been replaced"
    if status.phase == "frozen":
        return "not current: its last group has not confirmed the restart"
    if status.is_stale:
        return f"not current: no publish within {status.staleness_limit_rounds} rounds"
    return "not current: waiting for its group to publish"


def _describe_budget(status: Status) -> str:
    remaining_bytes = {"send": status.budget_remaining_network_bytes, "write": status.budget_remaining_disk_bytes}
    parts = [f"{count / 1e6:.1f} MB to {verb}" for verb, count in remaining_bytes.items() if count is not None]
    state = "spent; " if status.is_budget_spent else "throttled; " if status.is_throttled else ""
    return f"{state}{', '.join(parts)} and {status.budget_remaining_s:.0f} s remain"


def _format_count(count: int, noun: str) -> str:
    return f"{count} {noun}{'' if count == 1 else 's'}"


def _print_status(status: Status | PeerUnavailableError, end: str = "") -> None:
    if isinstance(status, Status):
        print_result(status, f"{summarize_health(status)}\n\n{format_fields(status)}{end}")
    else:
        print_result(describe_error(status), format_fields(describe_error(status)) + end)


def _poll_status(client: Client, interval_s: float) -> Iterator[Status | PeerUnavailableError]:
    while True:
        try:
            yield client.get_status()
        except PeerUnavailableError as error:
            yield error
        time.sleep(interval_s)
