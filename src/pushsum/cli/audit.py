"""`pushsum audit`."""

from pathlib import Path

import click

from pushsum.cli.options import PATH_TYPE, check_seed_options, credentials_option, seeds_option
from pushsum.cli.output import convert_to_json, json_option, print_result
from pushsum.identity.credentials import load_credentials
from pushsum.network.audit_client import audit_swarm
from pushsum.network.audit_reports import compute_audit
from pushsum.network.request_client import DEFAULT_REQUEST_TIMEOUT_S
from pushsum.peer.config import check_timeout
from pushsum.peer.holdings import read_swarm_reports

# 1 is any other error and 2 is a usage error.
MISMATCH_EXIT_CODE = 3


@click.command()
@click.argument("data_directories", nargs=-1, type=PATH_TYPE, metavar="[DATA_DIRECTORY]...")
@credentials_option
@seeds_option
@click.option("--timeout-s", default=DEFAULT_REQUEST_TIMEOUT_S, help="How long to wait for each running peer.")
@json_option
def command(
    data_directories: tuple[Path, ...], credentials_path: Path | None, seeds: tuple[str, ...], timeout_s: float
) -> None:
    """Check that joined weight equals live plus departed weight. The exit code is 3 on a mismatch.

    Running peers are found through --seed. Stopped peers are read from each DATA_DIRECTORY, which is not changed.
    The weight of every other peer counts as departed.
    """
    if not seeds and not data_directories:
        raise click.UsageError("pass --seed with --credentials, or data directories, or both")
    check_seed_options(credentials_path, seeds)
    check_timeout("--timeout-s", timeout_s)
    credentials = load_credentials(credentials_path) if credentials_path else None
    stopped_reports = read_swarm_reports(data_directories, credentials.swarm_id if credentials else None)
    if credentials:
        report = audit_swarm(credentials, seeds, stopped_reports=stopped_reports, timeout_s=timeout_s)
    else:
        report = compute_audit(stopped_reports)
    print_result({"is_balanced": report.is_balanced, **convert_to_json(report)})
    if not report.is_balanced:
        raise click.exceptions.Exit(MISMATCH_EXIT_CODE)
