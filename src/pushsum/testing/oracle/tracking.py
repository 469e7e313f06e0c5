"""The tracking error: how far current estimates are from the receipts' target while updates continue.

The target of a round includes that round's updates on every machine, so a summary keeps the estimates themselves.
"""

import functools
import math
import operator
from collections.abc import Iterable, Sequence

import numpy as np

from pushsum.testing.oracle import accounting, history
from pushsum.testing.oracle.models import Model


class TrackedRound(Model):
    # The machine's receipts at the end of the round.
    contributed: accounting.Amount
    # The current estimates, as rows of float32.
    estimates: bytes = b""
    # For every sample, the fraction of the round that had passed.
    read_delays: list[float] = []  # noqa: RUF012
    update_norms: list[float] = []  # noqa: RUF012


def summarize_rounds(started: history.RunStarted, records: Iterable[history.Record]) -> list[TrackedRound]:
    """Return one machine's part of each round that has updates."""
    scenario, book = started.scenario, accounting.ReceiptBook(started.bounds)
    period_s = scenario.settings.round_period_s
    end_index = round(scenario.load_end_s / period_s)
    rounds = [TrackedRound(contributed=book.contributed)]
    for record in records:
        if isinstance(record, history.UpdateAcknowledged | history.Sampled | history.Inspected):
            index = end_index if getattr(record, "purpose", "") == "final" else int(record.time_s // period_s)
            rounds += [TrackedRound(contributed=book.contributed) for _ in range(len(rounds), index + 1)]
        if isinstance(record, history.Sampled):
            rounds[index].read_delays.append(round(record.time_s / period_s - index, 3))
            rounds[index].estimates += record.estimate.astype("<f4").tobytes() * record.is_current
        elif isinstance(record, history.UpdateSent):
            rounds[-1].update_norms.append(float(np.linalg.norm(record.delta)))
        book.add_record(record)
        rounds[-1].contributed = book.contributed
    return rounds[round(scenario.load.start_s / period_s) : end_index]


def compute_figures(rounds_by_machine: Sequence[Sequence[TrackedRound]]) -> dict[str, float]:
    """Return the errors in units of one update's norm. The median omits the first third, in which lag builds up."""
    errors = []
    for parts in zip(*rounds_by_machine, strict=True):
        target = functools.reduce(operator.add, (part.contributed for part in parts)).compute_average()
        estimates = np.frombuffer(b"".join(part.estimates for part in parts), "<f4").reshape(-1, len(target))
        errors += np.linalg.norm(estimates - target, axis=1).tolist()
    norms = [norm for rounds in rounds_by_machine for part in rounds for norm in part.update_norms]
    delays = [delay for rounds in rounds_by_machine for part in rounds for delay in part.read_delays]
    if not (norms and delays):
        return {}
    relative_errors = np.array(errors or [math.nan]) / np.sqrt(np.mean(np.square(norms)))
    return {
        "median_error": float(np.median(relative_errors[len(errors) // 3 :])),
        "worst_error": float(relative_errors.max()),
        "current_fraction": len(errors) / len(delays),
        "read_delay_rounds": float(np.median(delays)),
    }
