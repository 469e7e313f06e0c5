"""`pushsum status`."""

import dataclasses
import textwrap
from pathlib import Path

import click
from rich.console import Group
from rich.table import Table
from rich.text import Text

from pushsum.cli.options import socket_argument
from pushsum.cli.output import convert_to_json, format_fields, json_option, print_result
from pushsum.cli.watching import check_interval, watch_results
from pushsum.health import describe_health
from pushsum.peer.client import Client
from pushsum.results import Status

_LIVE_VIEW_WIDTH, _LIVE_VIEW_HEIGHT = 80, 24
# These are constant, too wide for a column, or in the summary.
_FIELDS_HIDDEN_IN_LIVE_VIEW = {
    *("round_period_s", "staleness_limit_rounds", "parameter_count", "joined_weight", "last_refusal"),
    *("address", "is_current", "is_stale", "rounds_since_mix"),
    *("settled_update_index", "is_waiting_for_batch", "trainer_count"),
    *("max_weight", "is_steps_only", "origin_change_count"),
    *("member_count", "owned_stripe_count", "reachability", "relayed_connection_count"),
    *("generation", "pending_generation", "protocol_version", "incompatible_version", "incompatible_contact_count"),
    *("is_throttled", "is_budget_spent", "budget_remaining_s", "credentials_error"),
    *("budget_remaining_network_bytes", "budget_remaining_download_bytes", "budget_remaining_disk_bytes"),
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
    check_interval(interval_s)
    client = Client(socket_path)
    if watch:
        watch_results(client.get_status, interval_s, _print_status, build_live_view)
    else:
        _print_status(client.get_status())


def summarize_health(status: Status) -> str:
    lines = dataclasses.asdict(describe_health(status))
    return format_fields({f"{name.replace('_', ' ').capitalize()}:": text for name, text in lines.items() if text})


def build_live_view(status: Status) -> Group:
    """Lay out a status for a terminal of 80 by 24 characters, with as many counters as fit in a second column."""
    header = summarize_health(status).splitlines()
    if status.last_refusal and (status.is_current or status.connection_count):
        header.append(format_fields({"Last refusal:": status.last_refusal}))
    row_count = max(1, _LIVE_VIEW_HEIGHT - sum(len(textwrap.wrap(line, _LIVE_VIEW_WIDTH)) for line in header))
    fields = {name: value for name, value in convert_to_json(status).items() if name not in _FIELDS_HIDDEN_IN_LIVE_VIEW}
    # The totals of the network and the disk come last.
    counters = dict(list(fields.pop("counters").items())[-row_count:])
    grid = Table.grid(padding=(0, 2))
    grid.add_row(Text(format_fields(fields), no_wrap=True), Text(format_fields(counters), no_wrap=True))
    return Group(*map(Text, header), grid)


def _print_status(status: Status) -> None:
    print_result(status, f"{summarize_health(status)}\n\n{format_fields(status)}")
