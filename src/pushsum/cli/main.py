"""The command group. Subcommands are imported on demand, so that a peer does not pay for the tools."""

import contextlib
import importlib
import io
import os
import sys
from collections.abc import Iterator

import click

from pushsum.base.escaping import escape_controls
from pushsum.cli.output import exit_with_error
from pushsum.errors import PushsumError

# Summaries are listed here because reading them from the commands would import every one for `--help`.
COMMAND_SUMMARIES = {
    "demo": "Train a next-word model on a local swarm while peers crash.",
    "init": "Create a swarm: its settings and certificate authority.",
    "enroll": "Write credentials for new devices.",
    "renew": "Write fresh credentials for enrolled devices.",
    "request": "Create a key and a certificate request on a device.",
    "install": "Combine a device's key and certificate into credentials.",
    "revoke": "Revoke the certificates of devices.",
    "configure": "Sign the swarm's settings, for running peers to apply.",
    "publish": "Replace the swarm's model by a signed generation.",
    "peer": "Run one peer and serve its local API.",
    "seed": "Run a public host that introduces peers, with no model or weight.",
    "status": "Show the status of a running peer.",
    "metrics": "Show the whole fleet's metrics, read through any one peer.",
    "peers": "List the devices that have joined, read through any one peer.",
    "watch": "Score the swarm's model at intervals, and keep the best checkpoint.",
    "submit": "Save an update from a safetensors file on a running peer.",
    "export": "Write a local or remote peer's estimate to a safetensors file.",
    "suspend": "Publish a peer's updates and stop it until its next start.",
    "leave": "Publish a peer's updates and remove it permanently.",
    "audit": "Check the weight ledger, over the network or on data directories.",
    "run": "Run a fault scenario on real processes and check its outcome.",
    "check": "Check the summaries of a scenario that ran on several machines.",
    "simulate": "Run the protocol in the deterministic fault simulator.",
    "bench": "Measure rounds, bytes, disk writes, CPU and memory.",
}


class _LazyGroup(click.Group):
    def list_commands(self, ctx: click.Context) -> list[str]:
        return list(COMMAND_SUMMARIES)

    def get_command(self, ctx: click.Context, cmd_name: str) -> click.Command | None:
        if cmd_name not in COMMAND_SUMMARIES:
            return None
        # Before NumPy loads, or OpenBLAS starts one spinning thread per core in every peer process.
        os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
        command: click.Command = importlib.import_module(f"pushsum.cli.{cmd_name}").command
        return command

    def format_commands(self, ctx: click.Context, formatter: click.HelpFormatter) -> None:
        with formatter.section("Commands"):
            formatter.write_dl(list(COMMAND_SUMMARIES.items()))

    def parse_args(self, ctx: click.Context, args: list[str]) -> list[str]:
        with _escape_errors():
            return super().parse_args(ctx, args)

    def invoke(self, ctx: click.Context) -> object:
        with _escape_errors():
            try:
                return super().invoke(ctx)
            except PushsumError as error:
                exit_with_error(error)
            except ModuleNotFoundError as error:
                # The dependencies of the desktop tools are omitted on Android and iOS.
                reason = f"this command needs the package {error.name!r}, which is not installed"
                exit_with_error(PushsumError(reason))


@contextlib.contextmanager
def _escape_errors() -> Iterator[None]:
    """Escape the messages in which click quotes an argument, which may be any file name."""
    try:
        yield
    except click.UsageError as error:
        message = escape_controls(error.format_message(), keep_newlines=True)
        if message != error.format_message():
            raise click.UsageError(message, error.ctx) from error
        raise


@click.group(cls=_LazyGroup, context_settings={"help_option_names": ["-h", "--help"], "show_default": True})
@click.version_option(package_name="pushsum")
def main() -> None:
    """Average a model across devices by durable push-sum gossip, with no server."""
    if isinstance(sys.stdout, io.TextIOWrapper):
        # As on standard error: a name or path that the encoding lacks is escaped, instead of failing the command.
        sys.stdout.reconfigure(errors="backslashreplace")
