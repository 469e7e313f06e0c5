"""One Gemline phone: an ordinary PyTorch loop, plus the trainer. Stop it at any time; the same command resumes."""

import math
import signal

import click
import numpy as np
import torch
from model import BATCH_SIZE, NextWordModel, create_optimizer, load_dataset

import pushsum

AUTHOR_COUNT = 32
NIGHT_S = 8 * 3600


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
    optimizer = create_optimizer(model)
    rng = np.random.default_rng()
    budget = None
    if budget_network_bytes is not None:
        budget = pushsum.Budget(duration_s=NIGHT_S, network_bytes=budget_network_bytes)
    with pushsum.TorchTrainer.join(
        data_directory, model, credentials=credentials, weight=len(examples), listen=listen, seeds=seeds, budget=budget
    ) as trainer:
        # The phone is unplugged.
        signal.signal(signal.SIGTERM, lambda *_: trainer.interrupt())
        while trainer.step_count < steps and not trainer.is_interrupted:
            optimizer.zero_grad()
            model.compute_loss(rng.choice(examples, BATCH_SIZE)).backward()
            optimizer.step()
            trainer.step()
            if trainer.step_count % 1000 == 0 or trainer.step_count == steps:
                with torch.no_grad():
                    perplexity = math.exp(model.compute_loss(dataset.held_out[:4096]))
                print(f"step {trainer.step_count}: held-out perplexity {perplexity:.1f}", flush=True)
        trainer.suspend()


if __name__ == "__main__":
    main()
