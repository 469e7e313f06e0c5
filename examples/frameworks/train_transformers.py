"""One peer that trains a small byte-level GPT-2 on the file TEXT with transformers.Trainer, and saves the result."""

import click
import transformers

import pushsum

SEQUENCE_LENGTH = 32


def create_model():
    config = transformers.GPT2Config(
        vocab_size=256, n_positions=SEQUENCE_LENGTH, n_embd=32, n_layer=1, n_head=2, bos_token_id=0, eos_token_id=0
    )
    return transformers.GPT2LMHeadModel(config)


def create_dataset(data):
    starts = range(0, len(data) - SEQUENCE_LENGTH + 1, SEQUENCE_LENGTH)
    if not starts:
        raise click.UsageError(f"TEXT must have at least {SEQUENCE_LENGTH} bytes, got {len(data)}")
    sequences = [list(data[start : start + SEQUENCE_LENGTH]) for start in starts]
    return [{"input_ids": sequence, "labels": sequence} for sequence in sequences]


@click.command(help=__doc__)
@click.argument("data_directory")
@click.argument("text", type=click.File("rb"))
@click.argument("output_directory")
@click.option("--credentials", required=True, help="A file from `pushsum enroll`.")
@click.option("--listen", default="127.0.0.1:7400")
@click.option("--seed", "seeds", multiple=True, help="HOST:PORT of a running peer. The first peer has none.")
@click.option("--steps", default=1000, help="Local steps in this run.")
def main(data_directory, text, output_directory, steps, **peer_arguments):
    transformers.set_seed(0)
    dataset = create_dataset(text.read())
    arguments = transformers.TrainingArguments(
        output_directory, max_steps=steps, learning_rate=1e-2, save_strategy="no", report_to="none"
    )
    with pushsum.TransformersCallback(data_directory, weight=len(dataset), **peer_arguments) as callback:
        trainer = transformers.Trainer(create_model(), arguments, train_dataset=dataset, callbacks=[callback])
        trainer.train()
    trainer.save_model()
    print(f"loss {trainer.evaluate(dataset[:64])['eval_loss']:.4f}")


if __name__ == "__main__":
    main()
