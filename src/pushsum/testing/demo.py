"""The demo: a scenario in which peers train the small next-word model while some are killed, then converge."""

import math
import tempfile
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from pushsum.base.threads import count_usable_cores
from pushsum.testing.oracle.checker import check_summaries
from pushsum.testing.oracle.history import Measured
from pushsum.testing.reports.timeline import Timeline
from pushsum.testing.scenarios.definition import TRAINING_WORKLOAD_NAME, Checks, Fault, Load, Scenario
from pushsum.testing.scenarios.runner import run_scenario
from pushsum.testing.scenarios.training_load import PARAMETERS_PER_WORD, TrainingWorkload
from pushsum.training import next_word
from pushsum.training.corpus import Dataset

VOCABULARY_SIZE = 256
_LEARNING_RATE = 2.0
# When a quarter of the peers is killed, and for how long, as fractions of the training time.
_OUTAGES = ((0.25, 0.1), (0.55, 0.15))


@dataclass(frozen=True, slots=True)
class Sample:
    """The running peers at one instant. `loss` is the median held-out loss, in nats."""

    phase: str
    progress: float
    running_count: int
    loss: float
    error: float


@dataclass(frozen=True, slots=True)
class DemoResult:
    peer_count: int
    parameter_count: int
    round_period_s: float
    duration_s: float
    update_count: int
    kill_count: int
    # Held-out loss of the untrained model, and of the median and the worst peer at the end.
    initial_loss: float
    final_loss: float
    worst_final_loss: float
    # Relative L2 distance of the worst peer from the mean of all final estimates.
    error: float
    convergence_rounds: int
    is_converged: bool
    joined_weight: float
    live_weight: float
    departed_weight: float
    weight_error: float
    is_balanced: bool
    bytes_sent: int
    violations: list[str]


class _DemoWorkload(TrainingWorkload):
    batches_per_update = 30

    def compute_learning_rate(self, progress: float) -> float:
        return next_word.schedule_learning_rate(_LEARNING_RATE, progress)


def create_demo_scenario(peer_count: int, training_rounds: int, seed: int) -> Scenario:
    # Each peer gets 25 ms of a core per round. The trainers share one interpreter, so a third core adds little.
    period_s = max(0.3, round(peer_count * 0.025 / min(2, count_usable_cores()), 2))
    duration_s, parameter_count = training_rounds * period_s, VOCABULARY_SIZE * PARAMETERS_PER_WORD
    return Scenario(
        seed=seed,
        peer_count=peer_count,
        duration_s=duration_s,
        swarm={"round_period_s": period_s},
        load=Load(workload=TRAINING_WORKLOAD_NAME, parameter_count=parameter_count, update_period_s=period_s),
        # A running audit replays the killed peers' disks, which starves the trainers of the GIL.
        checks=Checks(convergence_rounds=120, stable_rounds=3, sample_period_rounds=3, running_audit=False),
        faults=[
            Fault(
                action="kill", at_s=start * duration_s, duration_s=length * duration_s, count=math.ceil(peer_count / 4)
            )
            for start, length in _OUTAGES
        ],
    )


def run_demo(
    dataset: Dataset, training_rounds: int, seed: int, on_sample: Callable[[Sample], None]
) -> tuple[DemoResult, Timeline]:
    start_time = time.monotonic()
    scenario = create_demo_scenario(len(dataset.training_sets), training_rounds, seed)
    workload = _DemoWorkload(scenario.peer_count, scenario.load.parameter_count, seed)
    workload.dataset = dataset

    def report_progress(measured: Measured, running_count: int, error: float) -> None:
        progress, loss = measured.time_s / scenario.duration_s, measured.series.get("loss", math.nan)
        on_sample(Sample("training" if progress < 1 else "converging", progress, running_count, loss, error))

    with tempfile.TemporaryDirectory(prefix="pushsum-demo-") as directory:
        summary = run_scenario(scenario, Path(directory), workload=workload, on_progress=report_progress)
    check_result, timeline = check_summaries([summary])
    rounds = check_result.rounds_to_converge
    copied_fields = ("parameter_count", "round_period_s", "update_count", "weight_error", "violations")
    result = DemoResult(
        **{
            name: getattr(check_result, name)
            for name in (*copied_fields, "joined_weight", "live_weight", "departed_weight")
        },
        peer_count=scenario.peer_count,
        duration_s=round(time.monotonic() - start_time, 1),
        kill_count=sum(fault.count or 0 for fault in scenario.faults),
        initial_loss=next_word.compute_loss(workload.get_model(0), dataset.held_out),
        final_loss=max(timeline.series["loss"])[1],
        worst_final_loss=max(timeline.series["worst_loss"])[1],
        error=check_result.error,
        convergence_rounds=scenario.checks.convergence_rounds if rounds is None else round(rounds),
        is_converged=rounds is not None and check_result.error <= scenario.checks.target_error,
        is_balanced=check_result.promises_kept["conservation"],
        bytes_sent=check_result.counters.get("bytes_sent", 0),
    )
    return result, timeline
