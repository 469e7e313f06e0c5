"""Measures the step norms of normal and diverged training under FedAvg, and what the trainer's default limit drops."""

import math
import sys
from collections import defaultdict
from pathlib import Path

import click
import numpy as np

from pushsum import TrainerSettings
from pushsum.training.divergence import DivergenceGuard
from pushsum.training.rounding import compute_total_norm

sys.path.insert(0, str(Path(__file__).parents[1] / "examples" / "gemline"))
from tasks import TASKS


def train_interval(task, tensors, author, progress, rate_factor, rng, optimizer_state):
    task.learning_rate = type(task).learning_rate * rate_factor
    model = task.create_model(tensors)
    for _ in task.iterate_steps(model, author, progress, rng, optimizer_state):
        pass
    return {name: values - tensors[name] for name, values in task.trainer_class.get_shared_tensors(model).items()}


@click.command(help=__doc__)
@click.option("--task", "task_name", type=click.Choice(list(TASKS)), default="small")
@click.option("--peers", "peer_count", default=8)
@click.option("--rounds", "round_count", default=20)
@click.option("--rate-factor", default=1.0, help="Multiplies the learning rate of the peer with the most data.")
@click.option("--first-faulty-round", default=0)
@click.option("--warm-up-factor", default=1.0, help="Multiplies every peer's learning rate in the first 3 rounds.")
@click.option("--max-step-ratio", default=TrainerSettings().max_step_ratio)
def main(task_name, peer_count, round_count, rate_factor, first_faulty_round, warm_up_factor, max_step_ratio):
    task, rng = TASKS[task_name](peer_count, 0, "test"), np.random.default_rng(0)
    sizes = np.array([len(examples) for examples in task.dataset.training_sets])
    settings = TrainerSettings(steps_per_update=task.steps_per_update, max_step_ratio=max_step_ratio)
    guards, optimizer_states = [DivergenceGuard(settings) for _ in sizes], defaultdict(dict)
    tensors, rows = task.initial_tensors, defaultdict(list)
    for round_index in range(round_count):
        model_norm, next_tensors = compute_total_norm(tensors), dict(tensors)
        for author, guard in enumerate(guards):
            factor = rate_factor if author == sizes.argmax() and round_index >= first_faulty_round else 1.0
            progress, total_factor = round_index / round_count, factor * (warm_up_factor if round_index < 3 else 1)
            delta = train_interval(task, tensors, author, progress, total_factor, rng, optimizer_states[author])
            norm = compute_total_norm(delta)
            recent_norm = np.median([each.norm for each in guard.recent_steps] or [math.inf])
            is_dropped = not norm <= guard.compute_limit(model_norm, task.steps_per_update)
            rows[factor].append((norm / model_norm, norm / recent_norm, is_dropped))
            if is_dropped:
                guard.record_drop()
                optimizer_states[author].clear()
            else:
                guard.record_step(norm, model_norm, task.steps_per_update)
                fraction = float(sizes[author] / sizes.sum())
                next_tensors = {name: values + fraction * delta[name] for name, values in next_tensors.items()}
        tensors = next_tensors
    for factor, values in rows.items():
        model_ratios, recent_ratios, drops = np.array(values).T
        print(
            f"rate x{factor:g}: dropped {drops.sum():.0f} of {len(drops)}; norm over the model's "
            f"{model_ratios.min():.2f} to {model_ratios.max():.2f}, over the recent median {recent_ratios.max():.2f}"
        )
    print(
        f"perplexity {np.exp(task.compute_loss(tensors)):.4g}; largest weight {sizes.max() / sizes.sum():.2f}; "
        f"model norm {compute_total_norm(task.initial_tensors):.0f} to {compute_total_norm(tensors):.0f}"
    )


if __name__ == "__main__":
    main()
