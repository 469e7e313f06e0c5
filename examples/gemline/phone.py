"""One Gemline phone: a training job for a PyTorch module. Stop it at any time; the same command resumes."""

import math
import signal
import threading

import click
import numpy as np
import torch
from model import BATCH_SIZE, NextWordModel, create_optimizer, load_dataset

import pushsum

AUTHOR_COUNT = 32
NIGHT_S = 8 * 3600
STEPS_PER_ROUND = 200


@click.command(help=__doc__)
@click.argument("data_directory")
@click.option("--credentials", required=True, help="A file from `pushsum enroll`.")
@click.option("--author", type=click.IntRange(0, AUTHOR_COUNT - 1), default=0, help="Whose text this phone has.")
@click.option("--listen", default="127.0.0.1:7400")
@click.option("--seed", "seeds", multiple=True, help="HOST:PORT of a running phone. The first phone has none.")
@click.option("--steps", default=20_000, help="Local steps in total, over all restarts.")
@click.option("--budget-network-bytes", type=float, help="The most to send in a night of 8 hours, such as 200e6.")
def main(data_directory, credentials, author, listen, seeds, steps, budget_network_bytes):
    torch.set_num_threads(1)
    dataset = load_dataset(AUTHOR_COUNT)
    examples = dataset.training_sets[author]
    model = NextWordModel()
    rng = np.random.default_rng()
    budget = None
    if budget_network_bytes is not None:
        budget = pushsum.Budget(duration_s=NIGHT_S, network_bytes=budget_network_bytes)

    def train_round(model, context):
        first_step = context.user_state.get("step_count", 0)
        if first_step >= steps:
            return 0
        last_step = context.user_state["step_count"] = min(steps, first_step + STEPS_PER_ROUND)
        optimizer = create_optimizer(model)
        for _ in range(first_step, last_step):
            if context.is_interrupted:
                return 0
            optimizer.zero_grad()
            model.compute_loss(rng.choice(examples, BATCH_SIZE)).backward()
            optimizer.step()
        if last_step % 1000 == 0 or last_step == steps:
            with torch.no_grad():
                perplexity = math.exp(model.compute_loss(dataset.held_out[:4096]))
            print(f"step {last_step}: held-out perplexity {perplexity:.1f}", flush=True)
        return len(examples)

    # The phone is unplugged.
    interrupt_event = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: interrupt_event.set())
    options = {"credentials": credentials, "weight": len(examples), "listen": listen, "seeds": seeds, "budget": budget}
    pushsum.run_training_job(data_directory, model, train_round, interrupt_event=interrupt_event, **options)


if __name__ == "__main__":
    main()
