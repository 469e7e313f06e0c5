"""Measures how often sums of default steps, compared over rounds, name the phone that types a word of its own.

    python -m tests.simulation.typist_inference PLANNER PEER_COUNT STEP_FRACTION [SEED]

In each round, `STEP_FRACTION` of the phones save a step, and half of those have the phone's word. PLANNER is `default`,
`fixed`, in which each phone has one batch for good, or `shuffled`, which draws new batches in each round.
"""

import contextlib
import sys
from collections import defaultdict
from itertools import groupby
from unittest import mock

import numpy as np

from pushsum.aggregation import plan, tasks
from pushsum.aggregation.collector import Collector
from pushsum.compression.projection import get_projector
from pushsum.engine import offers
from tests.protocol.support import FixedWorkload, add_peer, create_swarm, get_peer_id, sum_counter

ROW_COUNT, ROW_SIZE, COMMON_WORD_COUNT = 4096, 32, 1024
WORD_PROBABILITY, ERROR_PROBABILITY = 0.5, 0.01
# A word is taken to be in a sum if its row has this many times the median norm of the rows that nobody changes.
NORM_RATIO = 1.6


def select_planner(name, group_count):
    def split_into_groups(part, count, batch_size):
        """A group with too few offers shares the batch of the next one."""
        batches = [()]
        for _, group in groupby(part, lambda each: each.position * group_count >> 32):
            batches += [()] * (len(batches[-1]) >= batch_size - 1)
            batches[-1] += tuple(group)
        if len(batches) > 1 and len(batches[-1]) < batch_size - 1:
            batches[-2:] = [batches[-2] + batches[-1]]
        return batches

    stack = contextlib.ExitStack()
    if name != "default":
        stack.enter_context(mock.patch.object(offers, "_UPLOADS_PER_POSITION", {"fixed": 1e18, "shuffled": 1}[name]))
    if name == "fixed":
        stack.enter_context(mock.patch.object(plan, "_split_by_weight", split_into_groups))
    return stack


@contextlib.contextmanager
def record_words(peer_count):
    """Yield, by observer id or None for blocks, whether each word shows in the sum with each set of labels."""
    views, send_sum, take_finished = defaultdict(dict), tasks._send_sum, Collector.take_finished

    def record_sum(observer_id, context, collection, total):
        if len(mass := total.mass):
            if (projection := collection.kind.projection) is not None:
                mass = get_projector(context.state.schema, context.state.stripes[0], projection).expand_mass(mass)
            norms = np.linalg.norm(mass.reshape(ROW_COUNT, ROW_SIZE)[COMMON_WORD_COUNT:], axis=1)
            views[observer_id][total.manifest] = norms[:peer_count] > NORM_RATIO * np.median(norms[peer_count:])

    def record_reply(context, request, total, collection):
        for observer_id in (context.state.peer_id, request.sender.peer_id):
            record_sum(observer_id, context, collection, total)
        send_sum(context, request, total, collection)

    def record_blocks(collector):
        for each, total in (finished := take_finished(collector)):
            record_sum(None, collector._context, each.collection, total)
        return finished

    with (
        mock.patch.object(tasks, "_send_sum", record_reply),
        mock.patch.object(Collector, "take_finished", record_blocks),
    ):
        yield views


def name_typists(view, peer_ids):
    """Return for each word whether its typist has a posterior probability above a half."""
    membership = np.array([np.isin(peer_ids, each.list_author_ids()) for each in view])
    shown, probabilities = (
        np.array(list(view.values()), float),
        np.where(membership, WORD_PROBABILITY, ERROR_PROBABILITY),
    )
    scores = shown.T @ np.log(probabilities) + (1 - shown.T) @ np.log(1 - probabilities)
    posterior = np.exp(scores - scores.max(axis=1, keepdims=True))
    return np.diag(posterior) > posterior.sum(axis=1) / 2 + 1e-9


def measure_inference(planner, peer_count, step_fraction, seed=0, round_count=30):
    rng, names = np.random.default_rng(seed), [f"p{index}" for index in range(peer_count)]
    model = {"embedding": rng.normal(0, 0.3, (ROW_COUNT, ROW_SIZE)).astype(np.float32)}
    swarm = create_swarm([], stripe_count=1, workload=FixedWorkload(model), seed=seed)
    for name in names:
        add_peer(swarm, name, None)
    swarm.run_rounds(8)
    dial_count = sum_counter(swarm, "dials")
    with select_planner(planner, round(peer_count * step_fraction / 11)), record_words(peer_count) as views:
        for round_index in range(round_count):
            for index in np.flatnonzero(rng.random(peer_count) < step_fraction):
                rows = [
                    *rng.integers(COMMON_WORD_COUNT, size=20),
                    *[COMMON_WORD_COUNT + index] * (rng.random() < WORD_PROBABILITY),
                ]
                delta = np.zeros((ROW_COUNT, ROW_SIZE), np.float32)
                delta[rows] = rng.normal(0, 0.1, (len(rows), ROW_SIZE))
                swarm.devices[names[index]].call(
                    lambda core, now, delta=delta, key=str(round_index): core.submit_update(
                        delta.ravel(), key, now, as_step=True, compress=True
                    )
                )
            swarm.run_rounds(1)
    peer_ids, blocks = [get_peer_id(swarm, name) for name in names], views.pop(None)
    named = np.array([name_typists(views[key] | blocks, peer_ids) for key in peer_ids]) & ~np.eye(
        peer_count, dtype=bool
    )
    return {
        "named_from_blocks": int(name_typists(blocks, peer_ids).sum()),
        "named_by_median_peer": float(np.median(named.sum(axis=1))),
        "named_by_best_peer": int(named.sum(axis=1).max()),
        "named_by_any_peer": int(named.any(axis=0).sum()),
        "dials_per_peer_round": round((sum_counter(swarm, "dials") - dial_count) / peer_count / round_count, 2),
    }


if __name__ == "__main__":
    planner, peer_count, step_fraction, *seeds = sys.argv[1:]
    print(*sys.argv[1:], measure_inference(planner, int(peer_count), float(step_fraction), *map(int, seeds)))
