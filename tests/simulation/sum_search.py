"""Records every sum that a simulated peer can unmask, and searches for linear combinations with too few authors.

A sum counts as seen once it is sent, even if it is late, lost or cancelled, and a block counts as seen by every peer.
A peer knows its own updates, and forgets nothing when it restarts.

    python -m tests.simulation.sum_search WORKLOAD FAULT PEER_COUNT SEED_COUNT

WORKLOAD is `steps`, `updates` or `burst`, and FAULT is `pauses` or a scenario of benchmarks/step_latency.py.
"""

import contextlib
import sys
from bisect import bisect_left
from collections import Counter, defaultdict
from dataclasses import dataclass
from unittest import mock

import numpy as np

from pushsum.accounts.sums import Lane
from pushsum.aggregation.collector import Collector
from pushsum.aggregation.tasks import HolderTask
from pushsum.engine.engine import Engine
from pushsum.rpc.handles import Request
from pushsum.testing.simulator.convergence import ConvergenceConfig, create_swarm
from pushsum.testing.simulator.step_latency import SCENARIOS, TrainingRun
from pushsum.wire.messages.batches import MassRequest, MemberReply
from pushsum.wire.messages.trees import HalfRequest, SumReply

_TOLERANCE = 1e-9


@dataclass(frozen=True)
class Leak:
    """A peer can compute a combination of the updates of `author_ids` alone."""

    # None for every peer that has the blocks.
    observer_id: int | None
    stripe_index: int
    lane: Lane
    author_ids: frozenset[int]
    # The role in which it has seen each sum of the combination.
    roles: tuple[str, ...]

    @property
    def is_subtraction(self):
        return len(self.roles) > 1


def list_ranges(manifest):
    return frozenset((key, *each) for key in manifest.list_author_ids() for each in manifest.list_ranges(key))


class SumRecording:
    def __init__(self):
        # By stripe index and lane, and then by observer id: the role for each sum, which is a set of label ranges.
        self._sums = defaultdict(lambda: defaultdict(dict))
        # By stripe index and lane, the label ranges of the uploads that have an update.
        self._updates = defaultdict(set)
        # By batch id, the label ranges of its uploads.
        self._batches = defaultdict(set)
        self._promised, self.holder_collections = {}, {}

    def record_sum(self, observer_id, collection, ranges, role):
        if ranges and collection.kind.lane in (Lane.UPDATE, Lane.STEP):
            self._sums[collection.stripe_index, collection.kind.lane][observer_id].setdefault(frozenset(ranges), role)

    def record_reply(self, request, reply, callee_id):
        body, caller_id = request.body, request.sender.peer_id
        if isinstance(reply, MemberReply):
            collection, ranges = body.collection, list_ranges(reply.header.manifest)
            self._promised[callee_id, collection.collection_id] = ranges
            self._updates[collection.stripe_index, collection.kind.lane].update(ranges if reply.has_update else ())
        if isinstance(reply, SumReply):
            is_half = isinstance(body, HalfRequest)
            collection = self.holder_collections[body.collection_id] if is_half else body.collection
            role = "holder" if is_half else "aggregator" if caller_id == callee_id else "parent"
            self.record_sum(caller_id, collection, list_ranges(reply.header.manifest), role)
        elif isinstance(body, MassRequest) and body.refinement is None:
            ranges = self._promised[callee_id, body.collection.collection_id]
            if body.masks is None:
                self.record_sum(caller_id, body.collection, ranges, "aggregator")
            elif body.is_unmasking:
                self.record_sum(caller_id, body.collection, self._batches[body.masks.batch_id], "aggregator")
            else:
                self._batches[body.masks.batch_id] |= ranges

    def find_leaks(self, min_count):
        """Return the sums with fewer than `min_count` unknown authors, and such combinations of the other sums."""
        leaks = []
        for (stripe_index, lane), views in self._sums.items():
            blocks, updates = views.get(None, {}), self._updates[stripe_index, lane]
            author_ids = {each[0] for each in updates}
            split_ranges = create_splitter(updates, [each for view in views.values() for each in view])
            public = find_small_combinations({split_ranges(key): role for key, role in blocks.items()}, min_count)
            leaks += [Leak(None, stripe_index, lane, *each) for each in public]
            for observer_id in sorted((views.keys() | author_ids) - {None}):
                view = views.get(observer_id, {}) | blocks
                rows = {
                    frozenset(each for each in split_ranges(key) if each[0] != observer_id): role
                    for key, role in view.items()
                }
                known = {authors - {observer_id} for authors, _ in public}
                found = [each for each in find_small_combinations(rows, min_count) if each[0] not in known]
                leaks += [Leak(observer_id, stripe_index, lane, *each) for each in found]
        return leaks


def create_splitter(updates, sums):
    """Return a function from label ranges to their unknowns: the pieces of `updates` that no sum of `sums` divides."""
    bounds, cache = defaultdict(set), {}
    for author_id, start, stop in updates.union(*sums):
        bounds[author_id] |= {start, stop}
    bounds = {key: sorted(each) for key, each in bounds.items()}

    def list_pieces(ranges):
        for key, start, stop in ranges:
            starts = bounds[key][bisect_left(bounds[key], start) : bisect_left(bounds[key], stop)]
            yield from ((key, each) for each in starts)

    unknowns = frozenset(list_pieces(updates))

    def split_ranges(ranges):
        if ranges not in cache:
            cache[ranges] = unknowns.intersection(list_pieces(ranges))
        return cache[ranges]

    return split_ranges


def find_small_combinations(rows, min_count):
    """Return the authors and roles of each small sum in `rows`, and of a small combination in each connected rest.

    `rows` has the role of each sum, which is a set of (author id, label).
    """
    found, large = [], []
    for row, role in rows.items():
        if len(author_ids := frozenset(each[0] for each in row)) >= min_count:
            large.append(row)
        elif row:
            found.append((author_ids, (role,)))
    for component in split_components(large):
        if len(component) > 1 and (result := search_component(component, min_count)):
            found.append((result[0], tuple(sorted(rows[component[index]] for index in result[1]))))
    return found


def split_components(rows):
    components = []
    for row in rows:
        joined, separate = (set(row), [row]), []
        for unknowns, members in components:
            if unknowns.isdisjoint(row):
                separate.append((unknowns, members))
            else:
                joined = joined[0] | unknowns, members + joined[1]
        components = [*separate, joined]
    return [members for _, members in components]


def search_component(rows, min_count):
    """Return the authors and the row indexes of a nonzero combination with under `min_count` authors, if one exists."""
    columns, groups = defaultdict(set), defaultdict(set)
    for unknown in frozenset().union(*rows):
        columns[unknown[0]].add(tuple(unknown in row for row in rows))
    # Authors with the same columns are in the same combinations.
    for author_id, each in columns.items():
        groups[frozenset(each)].add(author_id)
    ordered = sorted(groups.items(), key=lambda each: (-len(each[1]), min(each[1])))
    matrices, sizes = [np.array(sorted(key), float).T for key, _ in ordered], [len(each) for _, each in ordered]
    # Dependent rows would yield the combination 0.
    whole, indexes = np.hstack(matrices), []
    for index in range(len(rows)):
        indexes += [index] * int(np.linalg.matrix_rank(whole[[*indexes, index]]) > len(indexes))

    def search(basis, group_index, remaining_count):
        """Each row of `basis` is a combination of `rows`. Every group is either cancelled or counted."""
        for index in range(group_index, len(matrices)):
            left, singular, _ = np.linalg.svd(basis @ matrices[index])
            if not (rank := int((singular > _TOLERANCE).sum())):
                continue
            if (
                rank < len(basis)
                and (result := search(left[:, rank:].T @ basis, index + 1, remaining_count)) is not None
            ):
                return result
            if (remaining_count := remaining_count - sizes[index]) < 0:
                return None
        return basis[0]

    if (factors := search(np.eye(len(rows))[indexes], 0, min_count - 1)) is None:
        return None
    is_included = [np.abs(factors @ each).max() > _TOLERANCE for each in matrices]
    author_ids = frozenset().union(*(each for (_, each), flag in zip(ordered, is_included, strict=True) if flag))
    return author_ids, np.flatnonzero(np.abs(factors) > _TOLERANCE).tolist()


@contextlib.contextmanager
def record_sums():
    """Yield the recording of all peers that run inside the block."""
    recording, running_ids = SumRecording(), [None]
    advance, send_reply, take_finished = Engine.advance, Request.send_reply, Collector.take_finished
    create_holder = HolderTask.__init__

    def record_peer(engine, *arguments, **options):
        running_ids[0] = engine._context.state.peer_id
        return advance(engine, *arguments, **options)

    def record_reply(request, reply, *arguments):
        if not request.is_abandoned:
            recording.record_reply(request, reply, running_ids[0])
        return send_reply(request, reply, *arguments)

    def record_holder(task, context, plan):
        recording.holder_collections[plan.collection.collection_id] = plan.collection
        create_holder(task, context, plan)

    def record_blocks(collector):
        for each, total in (finished := take_finished(collector)):
            recording.record_sum(None, each.collection, list_ranges(total.manifest), "block")
        return finished

    with (
        mock.patch.object(Engine, "advance", record_peer),
        mock.patch.object(Request, "send_reply", record_reply),
        mock.patch.object(HolderTask, "__init__", record_holder),
        mock.patch.object(Collector, "take_finished", record_blocks),
    ):
        yield recording


def start_pauses(run, round_count):
    """In each round, a tenth of the peers pause for up to 2 rounds. A tenth of those never resume."""
    swarm, rng = run.swarm, run.swarm.rng

    def pause_peer():
        device = rng.choice(swarm.list_running()[1:])
        if rng.random() < 0.1:
            run.kill_peer(device)
        else:
            device.pause()
            swarm.scheduler.call_later(2 * rng.random() * swarm.period_s, device.resume)

    for _ in range(round_count * len(swarm.devices) // 10):
        swarm.scheduler.call_later(rng.random() * round_count * swarm.period_s, pause_peer)


def run_workload(workload, fault, peer_count, seed, round_count=10):
    """Return the leaks and the summed counters of a swarm with one stripe, whose upload takes a fifth of a second."""
    swarm = create_swarm(ConvergenceConfig(peer_count, 256, seed=seed, full_parameter_count=60_000, warmup_rounds=6))
    run = TrainingRun(swarm)
    with record_sums() as recording:
        run.run_rounds(3 * (workload == "steps"))
        (SCENARIOS | {"pauses": start_pauses})[fault](run, round_count)
        if workload == "steps":
            run.run_rounds(round_count + 3)
        else:
            for _ in range(round_count if workload == "updates" else 1):
                for name in swarm.devices:
                    swarm.scheduler.call_later(swarm.rng.random() * swarm.period_s, swarm.submit_update, name)
                swarm.run_rounds(1)
        swarm.run_rounds(10)
    min_count = swarm.config.settings.min_aggregation_count
    return recording.find_leaks(min_count), sum(run.read_counters().values(), Counter())


def main(workload, fault, peer_count, seed_count):
    totals = Counter()
    for seed in range(int(seed_count)):
        leaks, counters = run_workload(workload, fault, int(peer_count), seed)
        totals.update(
            {key: each for key, each in counters.items() if key.endswith(("uploads", "_batches", "_settled"))}
        )
        for roles, _ in {
            ("-".join(sorted(set(each.roles))) + " subtraction" * each.is_subtraction, each.author_ids)
            for each in leaks
        }:
            totals[roles] += 1
    print(workload, fault, peer_count, dict(sorted(totals.items())))


if __name__ == "__main__":
    main(*sys.argv[1:])
