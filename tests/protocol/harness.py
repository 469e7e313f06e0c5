"""A few protocol cores on a scripted network, with a fake clock and logs that lose their unsynced records."""

import random
from collections import deque

import numpy as np

from pushsum.ledger.audit import build_ledger_report, compute_audit
from pushsum.ledger.records import Record
from pushsum.ledger.state import STATE_SERIALIZER, create_state
from pushsum.ledger.transitions import apply_record
from pushsum.protocol.core import PeerCore
from pushsum.protocol.messages import MESSAGE_SERIALIZER
from pushsum.serialization import Serializer
from pushsum.settings import SwarmSettings
from pushsum.tensors.schema import TensorSchema

PERIOD_S = 10.0
RECORD_SERIALIZER = Serializer(Record)


def join_parts(parts):
    return bytearray().join(parts)


class Disk:
    def __init__(self, snapshot, records=(), blobs=()):
        self.snapshot, self.records, self.blobs = snapshot, list(records), dict(blobs)
        self.synced_count = len(self.records)

    def copy(self):
        return Disk(self.snapshot, self.records[: self.synced_count], self.blobs)

    def read_state(self):
        state = STATE_SERIALIZER.decode(bytearray(self.snapshot))
        for record in self.records:
            apply_record(state, RECORD_SERIALIZER.decode(bytearray(record)))
        state.verify()
        return state

    def save_blob(self, name, parts):
        self.blobs[name] = join_parts(parts)

    def load_blob(self, name):
        return self.blobs[name]

    def retain_blobs(self, names):
        self.blobs = {name: blob for name, blob in self.blobs.items() if name in names}


class Swarm:
    """Peers are named by letters. Messages arrive at once and in order, unless `intercept` says otherwise."""

    def __init__(self, size=64, **settings):
        self.settings = SwarmSettings(round_period_s=PERIOD_S, **settings)
        self.schema = TensorSchema.from_tensors({"w": np.zeros(size)})
        self.now = 0.0
        self.cores, self.disks, self.contributions = {}, {}, {}
        self.transcript = []
        self.isolated, self.dial_only = set(), set()
        # Called as intercept(sender, receiver, message) before each delivery; a true result cuts the connection.
        self.intercept = lambda *_: False
        # Called likewise; a true result loses the message and leaves the connection open.
        self.drop = lambda *_: False
        self._rng = random.Random(0)
        self._links = {}
        self._queue = deque()
        self._inbound_id = 0

    def add_peer(self, name, weight=1.0):
        model = np.random.default_rng(ord(name)).normal(size=self.schema.size)
        state = create_state("swarm", self.schema, model, weight, False)
        self.disks[name] = Disk(join_parts(STATE_SERIALIZER.encode(state)))
        self.contributions[name] = (weight, model)
        self.start(name, seeds=[f"{other}:1" for other in self.cores if other not in self.dial_only])

    def start(self, name, seeds=()):
        disk = self.disks[name]
        self.cores[name] = PeerCore(
            disk.read_state(),
            self.settings,
            disk,
            address=None if name in self.dial_only else f"{name}:1",
            seeds=seeds,
            rng=random.Random(self._rng.random()),
            now=self.now,
            wall_time=self.now,
        )
        self._perform_effects(name)

    def cut_power(self, name):
        del self.cores[name]
        self.disks[name] = self.disks[name].copy()
        for end in [end for end in self._links if end[0] == name]:
            self._cut(end)

    def slow_down(self, name):
        """Make the running peer start only every tenth round."""
        core = self.cores[name]
        start_round = core.start_round

        def start_slow_round(now):
            start_round(now)
            core._round_deadline += 9 * PERIOD_S

        core.start_round = start_slow_round

    def send(self, sender, receiver, message):
        """Queue a message on the first open connection between two peers."""
        end = next(end for end, remote in self._links.items() if (end[0], remote[0]) == (sender, receiver))
        self._queue.append((self._deliver, end, message))

    def submit_update(self, name, update_id, value=1.0, **options):
        receipt = self.cores[name].submit_update(np.full(self.schema.size, value), update_id, self.now, **options)
        self._perform_effects(name)
        weight, model = self.contributions[name]
        self.contributions[name] = (weight, model + receipt.scale * value)
        return receipt

    def hand_over(self, name, *, is_permanent):
        self.cores[name].begin_handover(self.now, is_permanent=is_permanent)
        self._perform_effects(name)

    def run_rounds(self, round_count, until=lambda: False):
        end = self.now + round_count * PERIOD_S
        while self._deliver_all() and not until():
            deadlines = [min(core.get_deadline(), core.get_round_deadline()) for core in self.cores.values()]
            self.now = max(self.now, min([end, *deadlines]))
            if self.now >= end:
                return
            for name, core in list(self.cores.items()):
                if self.now >= core.get_deadline():
                    core.handle_timer(self.now)
                if self.now >= core.get_round_deadline():
                    core.start_round(self.now)
                self._perform_effects(name)

    def get_status(self, name):
        return self.cores[name].get_status(self.now)

    def get_total(self, counter_name):
        return sum(self.get_status(name).counters.get(counter_name, 0) for name in self.cores)

    def audit(self):
        return compute_audit([build_ledger_report(disk.read_state()) for disk in self.disks.values()])

    def compute_error(self, target=None):
        if target is None:
            weights, models = zip(*self.contributions.values(), strict=True)
            target = np.average(models, axis=0, weights=weights)
        estimates = [core.get_estimate(self.now).tensors["w"] for core in self.cores.values()]
        return max(np.linalg.norm(estimate - target) for estimate in estimates) / np.linalg.norm(target)

    def compute_drift(self):
        expected = sum(weight * model for weight, model in self.contributions.values())
        actual = sum(disk.read_state().compute_mass() for disk in self.disks.values())
        return np.abs(actual - expected).max() / np.abs(expected).max()

    def _perform_effects(self, name):
        effects, disk = self.cores[name].take_effects(), self.disks[name]
        disk.records += [join_parts(RECORD_SERIALIZER.encode(record)) for record in effects.records]
        if effects.must_sync:
            disk.synced_count = len(disk.records)
        self._queue += [(self._dial, (name, key), address[:-2]) for key, address in effects.dials]
        for key, message in effects.sends:
            copy = MESSAGE_SERIALIZER.decode(join_parts(MESSAGE_SERIALIZER.encode(message)))
            self._queue.append((self._deliver, (name, key), copy))
        self._queue += [(self._cut, (name, key)) for key in effects.closes]

    def _deliver_all(self):
        while self._queue:
            action, *arguments = self._queue.popleft()
            action(*arguments)
        return True

    def _dial(self, end, receiver):
        if end[0] not in self.cores or receiver not in self.cores or self.isolated & {end[0], receiver}:
            self._notify_closed(end)
            return
        self._inbound_id -= 1
        remote = (receiver, self._inbound_id)
        self._links |= {end: remote, remote: end}
        for (name, key), (other, _) in ((end, remote), (remote, end)):
            self.cores[name].handle_connected(key, other, self.now)

    def _deliver(self, end, message):
        if (remote := self._links.get(end)) is None:
            return
        if self.isolated & {end[0], remote[0]} or self.intercept(end[0], remote[0], message):
            self._cut(end)
            return
        if self.drop(end[0], remote[0], message):
            return
        self.transcript.append((end[0], remote[0], type(message).__name__))
        self.cores[remote[0]].handle_message(remote[1], message, self.now)
        self._perform_effects(remote[0])

    def _cut(self, end):
        if (remote := self._links.pop(end, None)) is not None:
            del self._links[remote]
            self._notify_closed(end)
            self._notify_closed(remote)

    def _notify_closed(self, end):
        if end[0] in self.cores:
            self.cores[end[0]].handle_disconnected(end[1], self.now)
            self._perform_effects(end[0])


def create_swarm(names, **options):
    swarm = Swarm(**options)
    for index, name in enumerate(names):
        swarm.add_peer(name, weight=1.0 + index)
    return swarm


def stop_at(swarm, message_name):
    """Run until a message of this type is sent, and cut its connection instead. Return (sender, receiver)."""
    found = []

    def intercept(sender, receiver, message):
        if type(message).__name__ == message_name and not found:
            found.append((sender, receiver))
            swarm.isolated = {receiver}
            return True
        return False

    swarm.intercept = intercept
    swarm.run_rounds(10, until=lambda: found)
    swarm.intercept = lambda *_: False
    return found[0]
