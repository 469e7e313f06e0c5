"""Trains the Gemline example's model on engines in memory, and reports the distance from the sum of all steps.

Run it from the root of a checkout, with that root and its src on PYTHONPATH.
"""

import argparse
import json
import math
import sys
import time

import numpy as np

sys.path.insert(0, "examples/gemline")
from tasks import GemlineTask

from pushsum.tensors.schema import TensorSchema
from tests.engine import swarm as engine_swarm

parser = argparse.ArgumentParser()
parser.add_argument("--seed", type=int, default=0)
parser.add_argument("--round-count", type=int, default=40)
parser.add_argument("--uninstall-probability", type=float, default=0.0, help="for each phone and round")
parser.add_argument("--no-author-feedback", action="store_true")
parser.add_argument("--owner-crash-round", type=int, help="the owner of stripe 0 loses its error after this round")
options = parser.parse_args()
PHONE_COUNT = 8

task, rng = GemlineTask(PHONE_COUNT, options.seed, "test"), np.random.default_rng(options.seed)
swarm, fault_rng = engine_swarm.Swarm(options.seed), np.random.default_rng(options.seed + 100)
swarm.schema = schema = TensorSchema.from_tensors(task.initial_tensors)
initial = schema.flatten(task.initial_tensors)
engine_swarm.Node.create_marker = lambda _: initial
nodes = [swarm.add_node() for _ in range(PHONE_COUNT)]
swarm.run_rounds(8)
expected = nodes[0].engine.get_estimate().astype(np.float64)
weights = [len(each) / 1000 for each in task.dataset.training_sets]


def list_errors(node):
    return [each.step_author.error for each in node.engine._stripes if hasattr(each.step_author, "error")]


def publish_steps(deltas, compress):
    """Return the CPU seconds, and the megabytes sent and logged, of one phone."""
    started_at, sent_bytes = time.process_time(), swarm.sum_counters()["payload_bytes_sent"]
    for node, delta, weight in zip(nodes, deltas, weights, strict=True):
        node.log.clear()
        node.clock.set_time(swarm.now)
        node.step_count += 1
        node.engine.steps.save_step(delta, node.step_count, weight, compress=compress)
        node.run_batch()
    while any(node.has_pending_step() for node in nodes):
        swarm.run_rounds(1)
    sent_bytes = swarm.sum_counters()["payload_bytes_sent"] - sent_bytes
    logged_bytes = sum(len(record) for node in nodes for record in node.log)
    return np.array([time.process_time() - started_at, sent_bytes / 1e6, logged_bytes / 1e6]) / PHONE_COUNT


def report(label, costs):
    estimate = nodes[0].engine.get_estimate()
    errors, tensors = schema.split(estimate - expected), schema.split(expected)
    relative = {key: round(float(np.linalg.norm(errors[key]) / np.linalg.norm(tensors[key])), 5) for key in tensors}
    perplexity = round(math.exp(task.compute_loss(schema.unflatten(estimate))), 2)
    print(label, perplexity, json.dumps(relative), np.round(costs, 2), flush=True)


costs = []
for round_index in range(1, options.round_count + 1):
    base, deltas = nodes[0].engine.get_estimate(), []
    for author in range(PHONE_COUNT):
        model = task.create_model(schema.unflatten(base))
        for _ in task.iterate_steps(model, author, (round_index - 1) / options.round_count, rng, {}):
            pass
        deltas.append(schema.flatten(task.trainer_class.get_shared_tensors(model)) - base)
    costs.append(publish_steps(deltas, compress=True))
    for node, delta, weight in zip(nodes, deltas, weights, strict=True):
        for stripe, log in zip(node.state.stripes, node.state.step_logs, strict=True):
            stripe.select(expected)[:] += stripe.select(delta) * np.float64(weight * log.find_factor(node.step_count))
        if fault_rng.random() < options.uninstall_probability or options.no_author_feedback:
            for each in list_errors(node):
                each.error = each.error[:0]
    for node in nodes if round_index == options.owner_crash_round else ():
        node.engine._activity.tables[0].block_error = np.zeros(0)
    if round_index in (1, 5, 10, 20, 40, options.round_count):
        report(f"round {round_index}", np.mean(costs, axis=0))

# Once training has stopped, each phone sends its error as an uncompressed step.
if list_errors(nodes[0]):
    deltas = [np.zeros(schema.size, np.float32) for _ in nodes]
    for node, delta, weight in zip(nodes, deltas, weights, strict=True):
        for stripe, progress, each in zip(node.state.stripes, node.state.progress, list_errors(node), strict=True):
            stripe.select(delta)[:] = each.error * progress.merged.header.divisor / weight if len(each.error) else 0
    report("settled", publish_steps(deltas, compress=False))
