"""Engines on an in-memory network of public peers. Each contribution has a coordinate of its own in every stripe."""

import heapq
import itertools
import math
import random
from collections import Counter
from types import SimpleNamespace

import numpy as np

from pushsum.accounts.records import ReplicaRecord, apply_record
from pushsum.accounts.state import create_state
from pushsum.base.contacts import Contact
from pushsum.base.saved_clock import SavedClock
from pushsum.base.weights import to_float, to_units
from pushsum.engine.engine import Engine
from pushsum.overlay.clock import Clock
from pushsum.overlay.connections import Connections
from pushsum.overlay.effects import Effects
from pushsum.progress.activity import Activity
from pushsum.serialization import Serializer
from pushsum.settings import SwarmSettings
from pushsum.tensors.schema import TensorSchema
from pushsum.wire import messages
from pushsum.wire.validation import check_message

RECORD_SERIALIZER = Serializer(ReplicaRecord)
LATENCY_S = 0.025
PERIOD_S = 10.0


def raise_refusal(connection, reason):
    raise AssertionError(f"a peer refused a connection: {reason}")


class Node:
    def __init__(self, swarm, index, weight):
        self.swarm, self.address, self.weight = swarm, f"peer{index}:1", weight
        self.first_id = swarm.rng.getrandbits(63)
        self.log, self.synced_count, self.markers = [], 0, []
        self.step_count, self.is_alone = 0, False
        self.engine, self.side, self.counters = None, 0, Counter()
        self.goal, self.is_gone, self.paused_until = None, False, 0.0

    def start(self, *, is_copy=False):
        swarm = self.swarm
        self.state = create_state(swarm.schema, self.first_id, to_units(self.weight))
        for data in self.log:
            apply_record(self.state, RECORD_SERIALIZER.decode(data))
        saved = SavedClock(local_time=swarm.now)
        self.clock, self.effects = Clock(saved, swarm.settings, swarm.now, swarm.now), Effects()
        incarnation = swarm.rng.getrandbits(63)
        handshake = SimpleNamespace(
            build_hello=lambda *_: Contact(self.state.peer_id, incarnation, self.address),
            record_refusal=raise_refusal,
            has_budget=False,
        )
        self.connections = Connections(self.clock, self.effects, self.counters, handshake)
        self.connections.addresses = messages.Addresses(self.address)
        self.links, self.round_at, self.timer_at, self.goal, self.inbox = {}, swarm.now, math.inf, None, []
        self.engine = Engine(
            self.state,
            swarm.settings,
            write=self.write_record,
            clock=self.clock,
            connections=self.connections,
            counters=self.counters,
            rng=swarm.rng,
            list_contacts=lambda: [
                Contact(n.state.peer_id, 0, n.address) for n in swarm.list_running() if n is not self
            ],
            is_alone=lambda: self.is_alone and not self.connections,
            incarnation=incarnation,
            wall_time=swarm.now,
            is_copy=is_copy,
            activity=Activity(self.address in swarm.budgeted_addresses),
        )
        if not self.state.has_joined:
            self.engine.save_join(self.create_marker())
        self.run_batch()

    def stop(self):
        """Stop as in a power loss."""
        self.engine = None
        del self.log[self.synced_count :]
        for connection_id in list(self.links):
            self.close_link(connection_id)

    def write_record(self, record, sync):
        apply_record(self.state, record)
        self.log.append(b"".join(RECORD_SERIALIZER.encode(record)))
        if sync:
            self.synced_count = len(self.log)

    def create_marker(self):
        """Return a contribution whose mass is 1 in a new coordinate of each stripe."""
        values = np.zeros(self.swarm.schema.size, np.float32)
        self.markers.append(self.swarm.marker_count)
        values[[stripe.start + self.swarm.marker_count for stripe in self.state.stripes]] = 1 / self.weight
        self.swarm.marker_count += 1
        return values

    def submit_update(self):
        self.clock.set_time(self.swarm.now)
        self.engine.save_update(self.create_marker(), len(self.markers) - 1)
        self.run_batch()

    def submit_step(self, delta, step_weight=None):
        self.clock.set_time(self.swarm.now)
        self.step_count += 1
        self.engine.steps.save_step(
            np.full(self.swarm.schema.size, delta, np.float32), self.step_count, step_weight or self.weight
        )
        self.run_batch()

    def has_pending_step(self):
        return self.engine.steps.is_step_pending(self.step_count)

    def begin_handover(self, goal):
        self.goal = goal
        self.engine.begin_handover(goal == "leave")
        self.run_batch()

    def compute_mass(self, index):
        """Return the estimate times its divisors. That of the updates also has authors whose joins have dropped out."""
        state, total = self.state, self.state.accounts[index].compute_total()
        weight, updates = to_float(state.get_weight_units(index)), state.divide_updates(index, total)
        mass = state.compute_average(index) * np.float64(weight)
        return mass + updates * to_float(total.header.compute_missing_weight()) if len(updates) else mass

    def get_coefficients(self):
        masses = [self.compute_mass(index) for index in range(len(self.state.stripes))]
        count = self.swarm.marker_count
        return np.array([mass[:count] if len(mass) else np.zeros(count) for mass in masses])

    def transmit(self, connection_id, message):
        if (link := self.links.get(connection_id)) and link[0].side == self.side:
            self.swarm.schedule(self.swarm.now + LATENCY_S, link[0].receive, link[1], message)

    def close_link(self, connection_id):
        self.transmit(connection_id, None)
        self.links.pop(connection_id, None)

    def receive(self, connection_id, message):
        if self.engine is not None:
            self.inbox.append((connection_id, message))
            self.run_batch()

    def handle_message(self, connection_id, message):
        connections = self.connections
        if connection_id not in self.links:
            return
        if isinstance(message, Contact) and connection_id < 0:
            connections.send_hello(connections.accept(connection_id))
        if (connection := connections.get(connection_id)) is None:
            return
        connections.record_message(connection)
        if message is None:
            connections.remove(connection, None if connection.remote else "refused")
        elif isinstance(message, Contact):
            if connections.register(connection, message, self.state.peer_id):
                self.engine.handle_connected(connection)
        elif isinstance(message, messages.Ping):
            connections.requests.handle_ping(connection, message)
        elif connection.remote is not None:
            message = messages.MESSAGE_SERIALIZER.decode(b"".join(messages.MESSAGE_SERIALIZER.encode(message)))
            check_message(message, len(self.state.stripes))
            self.swarm.message_counts[type(message).__name__] += 1
            self.engine.handle_message(connection, message)

    def handle_timer(self, due_at):
        if self.engine is not None and due_at == self.timer_at:
            self.timer_at = math.inf
            self.run_batch()

    def run_batch(self):
        swarm = self.swarm
        if swarm.now >= self.paused_until:
            self.advance_engine()
        if self.goal and self.engine.find_handover_blocker() is None:
            self.is_gone = self.goal == "leave"
            self.stop()
        elif (
            due_at := max(min(self.clock.deadline, self.round_at), self.paused_until, swarm.now + 1e-3)
        ) < self.timer_at:
            self.timer_at = due_at
            swarm.schedule(due_at, self.handle_timer, due_at)

    def advance_engine(self):
        swarm = self.swarm
        self.clock.set_time(swarm.now)
        while self.inbox:
            self.handle_message(*self.inbox.pop(0))
        if swarm.now >= self.round_at:
            self.round_at = swarm.now + PERIOD_S
            self.connections.start_round()
            self.engine.start_round()
            # It stands for the overlay's shuffles.
            if (other := swarm.rng.choice(swarm.nodes)) is not self:
                self.connections.dial(other.address)
        self.clock.clear_timer()
        self.connections.advance(avoids_relaying=False)
        self.engine.advance(True)
        assert not self.engine.needs_new_id
        self.connections.take_events()
        effects = self.effects.take()
        for dial in effects.openings:
            target, inbound_id = next(n for n in swarm.nodes if n.address == dial.address), -next(swarm.sequence)
            if target.engine is not None and target.side == self.side:
                self.links[dial.connection_id], target.links[inbound_id] = (
                    (target, inbound_id),
                    (self, dial.connection_id),
                )
        for connection_id, message in effects.sends:
            self.transmit(connection_id, message)
        for connection_id in effects.closes:
            self.close_link(connection_id)


class Swarm:
    def __init__(self, seed=0, size=1024, **settings):
        self.rng, self.settings = random.Random(seed), SwarmSettings(round_period_s=PERIOD_S, **settings)
        self.schema = TensorSchema.from_tensors({"w": np.zeros((size // 2, 2), np.float32)})
        self.nodes, self.events, self.sequence = [], [], itertools.count(1)
        self.budgeted_addresses = set()
        self.now, self.marker_count, self.message_counts = 0.0, 0, Counter()

    def add_node(self, weight=1.0, *, is_alone=False):
        self.nodes.append(Node(self, len(self.nodes), weight))
        self.nodes[-1].is_alone = is_alone or len(self.nodes) == 1
        self.nodes[-1].start()
        return self.nodes[-1]

    def list_running(self):
        return [node for node in self.nodes if node.engine is not None]

    def sum_counters(self):
        return sum((node.counters for node in self.nodes), Counter())

    def schedule(self, time, function, *arguments):
        heapq.heappush(self.events, (time, next(self.sequence), function, arguments))

    def run_rounds(self, count):
        end = self.now + count * PERIOD_S
        for _ in range(math.ceil(count) * 3000 * len(self.nodes)):
            if not self.events or self.events[0][0] > end:
                self.now = end
                return
            self.now, _, function, arguments = heapq.heappop(self.events)
            function(*arguments)
        raise AssertionError(f"the swarm is in a busy loop: {self.message_counts}")
