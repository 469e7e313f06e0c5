"""`pushsum demo`."""

import dataclasses
import math
from pathlib import Path

import click
from rich.console import Console
from rich.progress import BarColumn, Progress, SpinnerColumn, TextColumn, TimeElapsedColumn

from pushsum.cli.check import save_report
from pushsum.cli.output import json_option, print_result
from pushsum.cli.run import configure_runner_process
from pushsum.errors import InvalidInputError
from pushsum.testing.demo import VOCABULARY_SIZE, DemoResult, Sample, run_demo
from pushsum.training import corpus, next_word

DEFAULT_PEER_COUNT = 12
DEFAULT_MAX_FILE_COUNT = 24
MAX_PEER_COUNT = 256
_HELD_OUT_COUNT = 2000


@click.command()
@click.option(
    "--peers",
    "peer_count",
    type=click.IntRange(1, MAX_PEER_COUNT),
    show_default=f"{DEFAULT_PEER_COUNT}, or one per file up to {DEFAULT_MAX_FILE_COUNT}",
    help="Number of peer processes.",
)
@click.option(
    "--text",
    "text_directory",
    type=click.Path(path_type=Path),
    metavar="DIRECTORY",
    help="Train on the UTF-8 .txt files in DIRECTORY, one per peer, instead of synthetic text.",
)
@click.option("--rounds", type=click.IntRange(10, 100_000), default=100, help="Rounds of training.")
@click.option("--seed", type=click.IntRange(0), default=0, help="Seed of the text, the model and the faults.")
@click.option(
    "--report",
    "report_path",
    type=click.Path(dir_okay=False, writable=True, path_type=Path),
    metavar="FILE.html",
    help="Write a self-contained HTML report.",
)
@json_option
def command(
    peer_count: int | None, text_directory: Path | None, rounds: int, seed: int, report_path: Path | None
) -> None:
    """Train a next-word model on a local swarm while peers crash.

    Starts one process per peer, trains each on different text, kills and restarts a quarter of them twice, stops
    training, and waits until every peer holds the same model. Exits with code 1 if they do not.
    """
    if report_path and not report_path.absolute().parent.is_dir():
        raise InvalidInputError(f"--report: the directory {report_path.parent} does not exist")
    console = Console(stderr=True, markup=False, highlight=False)
    dataset = _load_dataset(text_directory, peer_count, seed, console)
    configure_runner_process(len(dataset.training_sets))
    with _ProgressDisplay(console, len(dataset.training_sets)) as display:
        result, timeline = run_demo(dataset, rounds, seed, display.show_sample)
    print_result(result, _format_result(result))
    if report_path:
        save_report(report_path, "pushsum demo", dataclasses.asdict(result), timeline)
        console.print(f"Wrote {report_path}")
    if result.violations or not result.is_converged:
        raise SystemExit(1)


def _load_dataset(text_directory: Path | None, peer_count: int | None, seed: int, console: Console) -> corpus.Dataset:
    if text_directory is None:
        sequences = corpus.generate_sequences(peer_count or DEFAULT_PEER_COUNT, VOCABULARY_SIZE, seed)
    else:
        paths = corpus.list_text_files(text_directory)
        peer_count = peer_count or min(len(paths), DEFAULT_MAX_FILE_COUNT)
        if peer_count > len(paths):
            raise InvalidInputError(f"--peers is {peer_count}, but {text_directory} has {len(paths)} .txt files")
        if peer_count < len(paths):
            console.print(f"Using {peer_count} of {len(paths)} files, evenly spaced by name; --peers changes that.")
        documents = [corpus.read_document(paths[index * len(paths) // peer_count]) for index in range(peer_count)]
        sequences = corpus.encode_documents(documents, VOCABULARY_SIZE)
    return corpus.split_dataset(sequences, next_word.CONTEXT_LENGTH, _HELD_OUT_COUNT)


class _ProgressDisplay(Progress):
    """One live line, and a permanent line whenever the phase or the number of running peers changes."""

    def __init__(self, console: Console, peer_count: int) -> None:
        columns = (SpinnerColumn(), BarColumn(16), TimeElapsedColumn(), TextColumn("{task.description}"))
        super().__init__(*columns, console=console, transient=True, refresh_per_second=4)
        self._peer_count = peer_count
        self._last_state: tuple[str, int] | None = None
        self._task_id = self.add_task(f"starting {peer_count} peer processes", total=1.0)

    def show_sample(self, sample: Sample) -> None:
        text = (
            f"{sample.phase:<10}  {sample.running_count:>2}/{self._peer_count} peers  "
            f"loss {sample.loss:.3f}  error {sample.error:.1e}"
        )
        self.update(self._task_id, description=text, completed=min(max(sample.progress, 0.0), 0.999))
        if (state := (sample.phase, sample.running_count)) != self._last_state:
            change = sample.running_count - self._last_state[1] if self._last_state else 0
            note = f"  ({-change} killed)" if change < 0 else f"  ({change} restarted from disk)" if change else ""
            self.console.print(text + note)
            self._last_state = state


def _format_result(result: DemoResult) -> str:
    outcome = "converged in" if result.is_converged else "NOT converged after"
    return (
        f"{result.peer_count} peers saved {result.update_count} updates and survived {result.kill_count} kills "
        f"in {result.duration_s:.0f} s.\n"
        f"Held-out loss   {result.initial_loss:.3f} -> {result.final_loss:.3f} "
        f"(perplexity {math.exp(result.initial_loss):.1f} -> {math.exp(result.final_loss):.1f})\n"
        f"Error           {result.error:.1e} for the worst peer from the swarm's mean, "
        f"{outcome} {result.convergence_rounds} rounds\n"
        f"Weight ledger   joined {result.joined_weight:.10g} = live {result.live_weight:.10g} "
        f"+ departed {result.departed_weight:.10g}, error {result.weight_error:g}"
        f"{'' if result.is_balanced else ' (MISMATCH)'}"
    ) + "".join(f"\nViolation       {violation}" for violation in result.violations)
