"""A small next-word model in NumPy: the two previous words' embeddings, tanh, and a softmax."""

import numpy as np

from pushsum.base.arrays import Array, Tensors

CONTEXT_LENGTH = 2


def create_model(vocabulary_size: int, seed: int, embedding_size: int = 16) -> Tensors:
    rng = np.random.default_rng(seed)
    return {
        "embedding": rng.normal(0, 0.3, (CONTEXT_LENGTH, vocabulary_size, embedding_size)).astype(np.float32),
        "output.weight": rng.normal(0, 0.1, (embedding_size, vocabulary_size)).astype(np.float32),
        "output.bias": np.zeros(vocabulary_size, np.float32),
    }


def create_examples(tokens: Array, context_length: int = CONTEXT_LENGTH) -> Array:
    """Return one row per predicted token: its context, then the token itself."""
    return np.lib.stride_tricks.sliding_window_view(tokens, context_length + 1)


def compute_loss(model: Tensors, examples: Array) -> float:
    """Return the mean cross-entropy in nats."""
    _, logits = _compute_logits(model, examples)
    log_normalizers = np.log(np.exp(logits).sum(axis=1))
    return float(np.mean(log_normalizers - logits[np.arange(len(examples)), examples[:, -1]]))


def schedule_learning_rate(initial_rate: float, progress: float) -> float:
    """Hold the rate for the first half of training, then lower it linearly to 5%."""
    return initial_rate * min(1.0, max(0.05, 2.05 - 2 * progress))


def train_batch(model: Tensors, batch: Array, learning_rate: float) -> None:
    """Take one SGD step in place."""
    hidden, logits = _compute_logits(model, batch)
    gradient = np.exp(logits, out=logits)
    gradient /= gradient.sum(axis=1, keepdims=True)
    gradient[np.arange(len(batch)), batch[:, -1]] -= 1
    gradient *= learning_rate / len(batch)
    embedding_gradient = (gradient @ model["output.weight"].T) * (1 - hidden * hidden)
    model["output.weight"] -= hidden.T @ gradient
    model["output.bias"] -= gradient.sum(axis=0)
    # One row of an embedding table gets a gradient far less often than the output layer does.
    embedding_gradient *= 8
    np.subtract.at(model["embedding"], (np.arange(CONTEXT_LENGTH), batch[:, :-1]), embedding_gradient[:, None])


def _compute_logits(model: Tensors, examples: Array) -> tuple[Array, Array]:
    hidden = np.tanh(model["embedding"][np.arange(CONTEXT_LENGTH), examples[:, :-1]].sum(axis=1))
    logits = hidden @ model["output.weight"] + model["output.bias"]
    logits -= logits.max(axis=1, keepdims=True)
    return hidden, logits
