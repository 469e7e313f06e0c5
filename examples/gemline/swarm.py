"""Trains on real peer processes under churn, and records the updates and the peers' estimates."""

import contextlib
import faulthandler
import itertools
import math
import multiprocessing
import threading
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field

import numpy as np
import torch
import xxhash

import pushsum
from pushsum.cluster import Cluster
from pushsum.errors import PeerStateError, PeerTimeoutError, PeerUnavailableError
from pushsum.testing.scenarios.definition import Fault, Scenario
from pushsum.testing.scenarios.schedule import build_schedule

SCENARIOS = ("steady", "churn", "suspended", "grown", "outage", "relays", "night")
SLOWDOWN = 10
# Ten times Gemline's 10% an hour, at 360 rounds an hour.
CHURN_PER_ROUND = 1 / 360
CRASH_ROUNDS = 10
OUTAGE_ROUNDS = 65
CHARGING_ROUNDS = 30
WEIGHT_GROWTH = 20
# Phones are plugged in during this first part of a night.
ARRIVAL_FRACTION = 0.2
SAMPLE_COUNT = 10
SETTLE_ROUNDS = 3
MAX_SETTLED_COUNT = 8


@dataclass
class SwarmRun:
    # (seconds since the start, author) for each interval of local steps, saved or not.
    intervals: list = field(default_factory=list)
    # By round: the sums of all peers' counters, and the scores of the phones that were training.
    peer_counters: dict = field(default_factory=dict)
    scores: dict = field(default_factory=lambda: defaultdict(list))
    # The most that one run of a phone's peer has counted.
    max_peer_counters: Counter = field(default_factory=Counter)
    settled_losses: list = field(default_factory=list)
    counters: Counter = field(default_factory=Counter)


class Phone(threading.Thread):
    """Trains one author's model until `stop_event` is set, as the app would."""

    def __init__(self, task, settings, results, author, socket_path, is_slow, start_time, duration_s):
        super().__init__()
        self.task, self.settings, self.results = task, settings, results
        self.author, self.socket_path, self.is_slow = author, socket_path, is_slow
        self.start_time, self.duration_s = start_time, duration_s
        self.stop_event = threading.Event()
        self.trainer = None
        self.optimizer_state = {}

    def run(self):
        rng = np.random.default_rng()
        model = self.task.create_model(self.task.initial_tensors)
        with pushsum.Client(self.socket_path) as client, contextlib.suppress(PeerUnavailableError, PeerStateError):
            self.trainer = self.task.trainer_class(client, model, self.settings, interrupt_event=self.stop_event)
            self.stop_event.wait(self.start_time - time.monotonic())
            while not self.trainer.is_interrupted:
                self.train_interval(model, rng)
            # A phone that has spent its budget still serves its last estimate.
            self.stop_event.wait()
        if self.trainer:
            self.results.put(("counters", self.trainer.counters))
        self.trainer = None

    def train_interval(self, model, rng):
        cpu_start_s = time.thread_time()
        steps = self.task.iterate_steps(
            model, self.author, (time.monotonic() - self.start_time) / self.duration_s, rng, self.optimizer_state
        )
        for step_count, _ in enumerate(steps, start=1):
            if step_count == self.task.steps_per_update:
                if self.stop_event.wait(self.is_slow * (SLOWDOWN - 1) * (time.thread_time() - cpu_start_s)):
                    return
                self.results.put(("interval", (time.monotonic() - self.start_time, self.author)))
            self.trainer.step()


def run_worker(task, settings, commands, results):
    """Host phones as threads, and score their models on request."""
    faulthandler.enable()
    # After a fork, these replace PyTorch's thread pool and its autograd engine. Phones that start together would race
    # to do so, and crash.
    torch.set_num_threads(1)
    torch.ones(1, requires_grad=True).square().backward()
    phones, stopped_phones, samples, tensors_by_digest = {}, [], [], {}
    while command := commands.get():
        match command:
            case "start", author, *arguments:
                phones[author] = Phone(task, settings, results, author, *arguments)
                phones[author].start()
            case "stop", author:
                stopped_phones.append(phones.pop(author))
                stopped_phones[-1].stop_event.set()
            case "score", round_index:
                for phone in phones.values():
                    if trainer := phone.trainer:
                        # Peers mostly hold identical estimates.
                        estimate = trainer.mixed_estimate
                        digest = tuple(map(xxhash.xxh3_64_intdigest, estimate.tensors.values()))
                        tensors_by_digest[digest] = estimate.tensors
                        samples.append(
                            (round_index, digest, {"is_slow": phone.is_slow, "is_current": estimate.is_current})
                        )
    for phone in phones.values():
        phone.stop_event.set()
    for phone in [*phones.values(), *stopped_phones]:
        phone.join()
    # Scoring during the run would take CPU from the phones.
    losses = {digest: task.compute_loss(tensors) for digest, tensors in tensors_by_digest.items()}
    for round_index, digest, score in samples:
        results.put(("score", (round_index, score | {"loss": losses[digest]})))


def plan_events(scenario, author_count, rounds, seed):
    """Return the scenario's events, with times in rounds. `empty_disk` stands for a reinstalled app."""
    faults = []
    if scenario in ("churn", "grown"):
        interval = 2 / (CHURN_PER_ROUND * author_count)
        faults = [
            Fault(action="kill", mean_interval_s=interval, duration_s=CRASH_ROUNDS),
            Fault(action="empty_disk", mean_interval_s=interval),
        ]
    elif scenario == "outage":
        faults = [Fault(action="kill", at_s=rounds // 5, count=math.ceil(0.3 * author_count), duration_s=OUTAGE_ROUNDS)]
    elif scenario == "suspended":
        # A third of the phones is charging at any time.
        durations = np.random.default_rng(seed).uniform(1, 2 * CHARGING_ROUNDS, author_count - author_count // 3)
        faults = [Fault(action="suspend", at_s=0, duration_s=duration) for duration in durations.tolist()]
        interval = 3 * CHARGING_ROUNDS / author_count
        faults.append(Fault(action="suspend", mean_interval_s=interval, duration_s=2 * CHARGING_ROUNDS))
    elif scenario == "night":
        durations = np.random.default_rng(seed).uniform(1, ARRIVAL_FRACTION * rounds, author_count)
        faults = [Fault(action="suspend", at_s=0, duration_s=duration) for duration in durations[1:].tolist()]
    # The schedule outlasts the run, because it omits faults that would not end in time.
    return build_schedule(
        Scenario(peer_count=author_count, duration_s=rounds + OUTAGE_ROUNDS, seed=seed, faults=faults)
    )


class Swarm:
    def __init__(
        self,
        task,
        settings,
        *,
        scenario,
        rounds,
        slow_fraction,
        worker_count,
        seed,
        budget,
        budget_fraction,
        host_count,
    ):
        self.task, self.scenario, self.rounds = task, scenario, rounds
        self.rng = np.random.default_rng(seed)
        self.weights = [len(examples) for examples in task.dataset.training_sets]
        self.authors = range(len(self.weights))
        self.slow_authors = set(self.rng.permutation(self.authors)[: round(slow_fraction * len(self.authors))].tolist())
        self.budgets = dict.fromkeys(
            self.rng.permutation(self.authors)[: round(budget_fraction * len(self.authors))].tolist(), budget
        )
        # A reinstalled app is a new peer with the same author's text.
        self.peer_indexes = list(self.authors)
        self.free_indexes = itertools.count(len(self.authors))
        # Hosts never train and have no budget. Among relays, they are a third of the peers.
        host_count = len(self.authors) // 2 if scenario == "relays" else host_count
        self.host_indexes = list(itertools.islice(self.free_indexes, host_count))
        self.training_authors = set()
        self.events = plan_events(scenario, len(self.authors), rounds, seed)
        self.initially_suspended = {event.peers[0] for event in self.events if event.time_s == 0}
        self.counters_by_process = {}
        self.run = SwarmRun()
        # Forked before the cluster starts any thread.
        context = multiprocessing.get_context("fork")
        self.results = context.Queue()
        self.command_queues = [context.Queue() for _ in range(worker_count)]
        self.workers = [
            context.Process(target=run_worker, args=(task, settings, commands, self.results), daemon=True)
            for commands in self.command_queues
        ]
        for worker in self.workers:
            worker.start()

    def train(self, cluster: Cluster) -> SwarmRun:
        self.cluster, self.period_s = cluster, cluster.settings.round_period_s
        collector = threading.Thread(target=self.collect_results, daemon=True)
        collector.start()
        with ThreadPoolExecutor(64) as self.executor:
            self.prepare_peers()
            self.start_time = time.monotonic() + 2 * self.period_s
            for author in set(self.authors) - self.initially_suspended:
                self.start_training(author)
            last_futures = {}
            sample_rounds = np.linspace(0, self.rounds, SAMPLE_COUNT + 1).round().tolist()
            for round_index in range(self.rounds + 1):
                time.sleep(max(0, self.start_time + round_index * self.period_s - time.monotonic()))
                if round_index in sample_rounds:
                    self.take_sample(round_index)
                for event in self.events:
                    if 0 < math.ceil(event.time_s) == round_index < self.rounds:
                        (author,) = event.peers
                        last_futures[author] = self.executor.submit(self.perform_event, event, last_futures.get(author))
                        self.run.counters["fault_count"] += 1
            for commands in self.command_queues:
                commands.put(None)
            for future in last_futures.values():
                future.result()
            time.sleep(SETTLE_ROUNDS * self.period_s)
            self.score_settled_peers()
        for counters in self.counters_by_process.values():
            self.run.max_peer_counters |= counters
        for worker in self.workers:
            worker.join()
            if worker.exitcode:
                raise RuntimeError(
                    f"a training process exited with code {worker.exitcode}, so its phones are not scored"
                )
        self.results.put(None)
        collector.join()
        return self.run

    def collect_results(self):
        while (result := self.results.get()) is not None:
            match result:
                case "counters", counters:
                    self.run.counters.update(counters)
                case "interval", interval:
                    self.run.intervals.append(interval)
                case "score", (round_index, score):
                    self.run.scores[round_index].append(score)

    def prepare_peers(self):
        for index in self.host_indexes:
            self.cluster.start_peer(index, model=self.task.initial_tensors, weight=float(np.mean(self.weights)))
        list(self.executor.map(self.start_peer, self.authors))
        if self.scenario == "grown":
            # Peers that have joined and left still count in the average.
            leavers = list(itertools.islice(self.free_indexes, math.ceil(len(self.authors) / 4)))
            leaver_weight = (WEIGHT_GROWTH - 1) * sum(self.weights) / len(leavers)

            def join_and_leave(index):
                self.cluster.start_peer(index, model=self.task.initial_tensors, weight=leaver_weight)
                self.cluster.leave_peer(index, timeout_s=100 * self.period_s)

            list(self.executor.map(join_and_leave, leavers))
        list(self.executor.map(self.suspend_phone, self.initially_suspended))
        # Long enough for slow peers to measure that they are slow.
        time.sleep(SLOWDOWN * self.period_s)

    def perform_event(self, event, previous_future):
        """Perform `event` once the previous one of its author has ended."""
        if previous_future:
            previous_future.result()
        (author,) = event.peers
        if event.action == "restart":
            self.resume_phone(author)
        else:
            self.stop_training(author)
            methods = {"kill": self.crash_phone, "suspend": self.suspend_phone, "empty_disk": self.reinstall_phone}
            methods[event.action](author)

    def start_peer(self, author, adopt=False):
        self.cluster.start_peer(
            self.peer_indexes[author],
            model=self.task.initial_tensors,
            weight=self.weights[author],
            slowdown=SLOWDOWN if author in self.slow_authors else 1,
            adopt=adopt,
            budget=self.budgets.get(author),
        )

    def start_training(self, author):
        socket_path = self.cluster.get_client(self.peer_indexes[author]).socket_path
        command = (
            "start",
            author,
            socket_path,
            author in self.slow_authors,
            self.start_time,
            self.rounds * self.period_s,
        )
        self.command_queues[author % len(self.workers)].put(command)
        self.training_authors.add(author)

    def stop_training(self, author):
        self.training_authors.remove(author)
        self.command_queues[author % len(self.workers)].put(("stop", author))

    def crash_phone(self, author):
        self.read_counters(author)
        self.cluster.kill_peer(self.peer_indexes[author])

    def suspend_phone(self, author):
        self.read_counters(author)
        try:
            self.cluster.suspend_peer(self.peer_indexes[author], timeout_s=30 * self.period_s)
        except PeerTimeoutError:
            self.run.counters["suspend_timeouts"] += 1
            self.cluster.stop_peer(self.peer_indexes[author])

    def resume_phone(self, author):
        self.cluster.restart_peer(self.peer_indexes[author])
        self.start_training(author)

    def reinstall_phone(self, author):
        self.read_counters(author)
        try:
            self.cluster.leave_peer(self.peer_indexes[author], timeout_s=60 * self.period_s)
        except PeerTimeoutError:
            self.run.counters["leave_timeouts"] += 1
            self.cluster.stop_peer(self.peer_indexes[author])
        self.peer_indexes[author] = next(self.free_indexes)
        self.start_peer(author, adopt=True)
        self.start_training(author)

    def read_counters(self, author):
        index = self.peer_indexes[author]
        # A fault may stop the peer during a sample, and has then read its counters.
        with contextlib.suppress(PeerUnavailableError, PeerStateError):
            status = self.cluster.get_client(index).get_status()
            self.counters_by_process[index, self.cluster.get_pid(index)] = Counter(status.counters)

    def take_sample(self, round_index):
        """Score the model that each training phone would serve now, and count the bytes sent so far."""
        for commands in self.command_queues:
            commands.put(("score", round_index))
        list(self.executor.map(self.read_counters, sorted(self.training_authors)))
        self.run.peer_counters[round_index] = sum(list(self.counters_by_process.values()), Counter())

    def score_settled_peers(self):
        indexes = self.host_indexes or [self.peer_indexes[author] for author in sorted(self.training_authors)]
        for index in indexes[:MAX_SETTLED_COUNT]:
            estimate = self.cluster.get_client(index).get_estimate()
            self.run.settled_losses.append(self.task.compute_loss(estimate.tensors))
