"""The application of `launch.py`: a linear regression, its held-out loss, and one short job of one phone."""

import argparse

import numpy as np

import pushsum

TRUE_WEIGHTS = np.linspace(-1, 1, 16, dtype=np.float32)
_EXAMPLE_COUNT = 200
# The limit in each phone's certificate. A tighter one would leave a faulty phone less of the average.
MAX_WEIGHT = 100 * _EXAMPLE_COUNT


def create_model():
    return {"weights": np.zeros_like(TRUE_WEIGHTS)}


def create_examples(random_seed):
    inputs = np.random.default_rng(random_seed).standard_normal((_EXAMPLE_COUNT, len(TRUE_WEIGHTS)), np.float32)
    return inputs, inputs @ TRUE_WEIGHTS


def compute_loss(model):
    """Return the loss on examples that no phone has. `pushsum watch` calls this."""
    inputs, targets = create_examples(0)
    return np.mean((inputs @ model["weights"] - targets) ** 2)


def run_job(name, seeds, *, is_faulty):
    inputs, targets = create_examples(list(name.encode()))

    def train_round(model, context):
        # The fault inverts and scales the labels, and inflates the example count as far as the certificate allows.
        errors = inputs @ model["weights"] - targets * (-4 if is_faulty else 1)
        model["weights"] -= 0.1 * inputs.T @ errors / _EXAMPLE_COUNT
        context.record_metric("training_loss", np.mean(errors**2), _EXAMPLE_COUNT)
        return MAX_WEIGHT if is_faulty else _EXAMPLE_COUNT

    options = {"credentials": f"{name}.credentials", "seeds": seeds, "listen": None, "weight": _EXAMPLE_COUNT}
    return pushsum.run_training_job(f"{name}-data", create_model(), train_round, max_round_count=2, **options)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("name")
    parser.add_argument("--seed", dest="seeds", action="append", required=True)
    parser.add_argument("--faulty", dest="is_faulty", action="store_true")
    run_job(**vars(parser.parse_args()))
