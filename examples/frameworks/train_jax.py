"""One peer that fits a small network to a sine wave with JAX. Stop it at any time; the same command resumes."""

import click
import jax
import jax.numpy as jnp
import numpy as np

import pushsum


def create_params():
    hidden_key, bias_key = jax.random.split(jax.random.key(0))
    return {
        "hidden": {"kernel": jax.random.normal(hidden_key, (1, 32)), "bias": jax.random.normal(bias_key, (32,))},
        "output": {"kernel": jnp.zeros((32, 1))},
    }


def compute_loss(params, inputs):
    features = jnp.tanh(inputs @ params["hidden"]["kernel"] + params["hidden"]["bias"])
    return jnp.mean((features @ params["output"]["kernel"] - jnp.sin(inputs)) ** 2)


@jax.jit
def update_params(params, inputs):
    gradients = jax.grad(compute_loss)(params, inputs)
    return jax.tree.map(lambda values, gradient: values - 0.02 * gradient, params, gradients)


@click.command(help=__doc__)
@click.argument("data_directory")
@click.option("--credentials", required=True, help="A file from `pushsum enroll`.")
@click.option("--listen", default="127.0.0.1:7400")
@click.option("--seed", "seeds", multiple=True, help="HOST:PORT of a running peer. The first peer has none.")
@click.option("--steps", default=2000, help="Local steps in total, over all restarts.")
def main(data_directory, steps, **peer_arguments):
    rng = np.random.default_rng(0)
    inputs = rng.uniform(-3, 3, (1000, 1))
    with pushsum.JaxTrainer.join(data_directory, create_params(), weight=len(inputs), **peer_arguments) as trainer:
        while trainer.step_count < steps:
            trainer.params = update_params(trainer.params, rng.choice(inputs, 32))
            trainer.step()
    print(f"loss {compute_loss(trainer.get_mixed_params(), inputs):.4f}")


if __name__ == "__main__":
    main()
