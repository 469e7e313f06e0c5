"""A next-word model, trained in pairs on text that differs from peer to peer, against central FedAvg."""

import numpy as np

from tests.engine.swarm import Swarm

WORD_COUNT = 32
PEER_COUNT = 8
STEP_COUNT = 12


def compute_probabilities(model):
    exponentials = np.exp(model.reshape(WORD_COUNT, WORD_COUNT).astype(np.float64))
    return exponentials / exponentials.sum(axis=1, keepdims=True)


def compute_perplexity(model, frequencies):
    return np.exp(-(frequencies * np.log(compute_probabilities(model))).sum())


def compute_step(model, frequencies):
    """Return the change of `model` after local gradient descent on the `frequencies` of pairs of words."""
    local_model = model.astype(np.float64)
    for _ in range(5):
        expected = compute_probabilities(local_model) * frequencies.sum(axis=1, keepdims=True)
        local_model += 20 * (frequencies - expected).ravel()
    return (local_model - model).astype(np.float32)


def test_pairs_trains_within_5_percent_of_fedavg_although_peers_crash():
    rng, swarm = np.random.default_rng(0), Swarm(0, mixing="pairs")
    weights, language = rng.lognormal(0, 1, PEER_COUNT), rng.normal(0, 2, WORD_COUNT**2)
    texts = [compute_probabilities(language + rng.normal(0, 1.5, WORD_COUNT**2)) / WORD_COUNT for _ in weights]
    for weight in weights:
        swarm.add_node(float(weight))
    swarm.run_rounds(8)
    central_model = initial_model = swarm.nodes[0].engine.get_estimate()
    for round_index in range(STEP_COUNT):
        steps = [compute_step(central_model, text) for text in texts]
        central_model = central_model + np.average(steps, axis=0, weights=weights)
        for node, text in zip(swarm.nodes, texts, strict=True):
            if not node.has_pending_step():
                node.step_count += 1
                node.engine.steps.save_step(
                    compute_step(node.engine.get_estimate(), text), node.step_count, node.weight
                )
                node.run_batch()
        swarm.run_rounds(0.35)
        if round_index % 4 == 3:
            node = swarm.rng.choice(swarm.nodes)
            node.stop()
            node.start()
        swarm.run_rounds(0.65)
    swarm.run_rounds(5)
    all_text = np.average(texts, axis=0, weights=weights)
    expected = compute_perplexity(central_model, all_text)
    assert expected < compute_perplexity(initial_model, all_text) / 2
    assert max(compute_perplexity(node.engine.get_estimate(), all_text) for node in swarm.nodes) < 1.05 * expected
