"""Runs simulated peers on directories that a release wrote. The simulator's oracle does not know their history."""

import contextlib
import json
import os
import random
import struct
from dataclasses import replace
from pathlib import Path

import numpy as np

from pushsum.accounts.state import create_state
from pushsum.base.documents import DocumentKind
from pushsum.base.weights import to_float, to_units
from pushsum.codec.generations import decode_generation, encode_model
from pushsum.core.audit import build_join_report
from pushsum.core.state import PendingJoin, ShareState
from pushsum.fleet.signed_settings import SignedSettings, encode_settings
from pushsum.network.audit_reports import compute_audit
from pushsum.settings import SwarmSettings
from pushsum.storage.frames import FrameFile
from pushsum.storage.share_format import SHARE_FORMAT
from pushsum.storage.store import STATE_NAME, SnapshotPolicy, Store, read_state
from pushsum.testing.simulator.device import Device, Environment
from pushsum.testing.simulator.disk import SimulatedDisk
from pushsum.testing.simulator.documents import sign_document
from pushsum.testing.simulator.history import Client, History, Target, Update
from pushsum.testing.simulator.nat import NatTraversal
from pushsum.testing.simulator.network import Host, LinkModel, Network, format_address
from pushsum.testing.simulator.node import NodeConfig, World
from pushsum.testing.simulator.scaling import override_sizes
from pushsum.testing.simulator.scheduler import Scheduler
from pushsum.testing.simulator.traffic import TrafficClassifier
from pushsum.wire.messages.calls import CHUNK_SIZE_BYTES
from tests.storage.support import compute_holdings, load_archive

FIXTURE_DIRECTORY = Path(os.environ.get("PUSHSUM_UPGRADE_FIXTURES", Path(__file__).parent / "fixtures"))
TOLERANCE = 1e-3
# Later than any start in the fixtures, relative to the simulator's wall clock.
_WALL_ERROR_S = 1e7
# Those that the saved contacts name.
_HOST_NAMES = [*"abcdefgh", *(f"host{index}" for index in range(48))]


class UpgradedSwarm:
    def __init__(self, *, stripe_count=1, seed=0, **settings):
        self.scheduler, self.stripe_count, self.devices = Scheduler(), stripe_count, {}
        rng = random.Random(seed)
        self.network = Network(self.scheduler, rng, LinkModel(1e6, 0.05, 1.0), TrafficClassifier().list_payloads)
        self.network.hosts = {name: Host(name, 1e6) for name in _HOST_NAMES}
        self._world = World(
            self.scheduler, self.network, NatTraversal(self.network), rng, SwarmSettings(**settings), 0.0
        )
        self._update_count = 0

    def start_peer(self, name, disk, *, host_name=None, is_dial_only=False, crash=("kill", 0)):
        """Start `disk` on the host `host_name`, by default `name`. Its seeds are the last peers that have started."""
        host_name = host_name or name
        host = self.network.hosts.setdefault(host_name, Host(host_name, 1e6))
        seeds = [format_address(each.name) for each in self.list_running() if not each.config.is_dial_only][-2:]
        with override_sizes(self.stripe_count):
            size = read_state(disk, SHARE_FORMAT).schema.size
        target = Target(size)
        target.add_generation(np.zeros(size))
        environment = Environment(
            self._world, target, None, None, SnapshotPolicy(), self.stripe_count, CHUNK_SIZE_BYTES, lambda device: None
        )
        history = History(name, Client(0, np.zeros(size), 1.0), has_joined=True)
        device = self.devices[name] = Device(environment, NodeConfig(host, tuple(seeds), is_dial_only), disk, history)
        device.arm_crash(*crash)
        device.start(wall_error_s=_WALL_ERROR_S)
        return device

    def add_new_peer(self, name, model, schema=None):
        """Join with the flat `model` and a weight of 1."""
        schema, disk = schema or self.list_running()[0].state.schema, SimulatedDisk(random.Random(0), name)
        with override_sizes(self.stripe_count), contextlib.closing(Store(disk, SHARE_FORMAT)) as store:
            replica = create_state(schema, random.Random(name).getrandbits(63), to_units(1))
            store.create(ShareState("simulation", replica, PendingJoin(model, False)))
        return self.start_peer(name, disk)

    def start_peers(self, disks):
        for name, disk in disks.items():
            with override_sizes(self.stripe_count):
                has_left = read_state(disk, SHARE_FORMAT).has_left
            if not has_left:
                self.start_peer(name, disk)

    def restart_peer(self, name, *, is_power_lost=True):
        self.devices[name].stop(is_power_lost=is_power_lost)
        self.devices[name].start(wall_error_s=_WALL_ERROR_S)

    def list_running(self):
        return [device for device in self.devices.values() if device.node is not None]

    def run_rounds(self, round_count, until=None):
        return self.scheduler.run_for(round_count * self._world.settings.round_period_s, until)

    def submit_update(self, name, delta, *, step_weight=None):
        self._update_count += 1
        return self.devices[name].submit_update(Update(f"upgraded{self._update_count}", delta, step_weight))

    def publish_generation(self, name, tensors, *piece_count):
        content, pieces = encode_model(tensors, *piece_count)
        self.devices[name].install_document(sign_document(DocumentKind.GENERATION, 1, content))
        self.devices[name].call(lambda core, now: core.announce_generation(decode_generation(1, content), now, pieces))

    def install_settings(self, name, version, **changes):
        content = encode_settings(SignedSettings(version, replace(self._world.settings, **changes)))
        self.devices[name].install_document(sign_document(DocumentKind.SETTINGS, version, content))

    def restore_generation_document(self, name):
        """A simulated disk has no documents, so this signs again what a real directory has in generation.signed."""
        device = self.devices[name]
        replica, generation = device.state.replica, device.state.generation
        content, _ = encode_model(replica.schema.unflatten(replica.base), generation.piece_count)
        assert decode_generation(generation.number, content).piece_hashes == generation.piece_hashes
        device.install_document(sign_document(DocumentKind.GENERATION, generation.number, content))

    def read_estimate(self, name, tensor_name=None):
        """Return the flat estimate or its tensor `tensor_name`, and whether it is current."""
        estimate = self.devices[name].get_estimate()
        return estimate.tensors[tensor_name] if tensor_name else flatten_tensors(estimate.tensors), estimate.is_current

    def assert_converges_to(self, target, weight_units=None, stable_rounds=5, tensor_name=None):
        """Require the promised error after the promised 60 rounds at the latest, and for `stable_rounds` from then."""
        names = [name for name, device in self.devices.items() if device.node is not None]

        def measure_state():
            estimates = [self.read_estimate(name, tensor_name) for name in names]
            replicas = [self.devices[name].state.replica for name in names]
            weights = {each.get_weight_units(index) for each in replicas for index in range(self.stripe_count)}
            error = max(compute_error(values, target) if is_current else np.inf for values, is_current in estimates)
            return error, weights

        stable_count = 0
        for _ in range(59 + stable_rounds):
            self.run_rounds(1)
            error, weights = measure_state()
            is_reached = error <= TOLERANCE and (weight_units is None or weights == {weight_units})
            if (stable_count := stable_count + 1 if is_reached else 0) == stable_rounds:
                return
        expected = weight_units and to_float(weight_units)
        raise AssertionError(f"the error is {error}, and the weights are {[*map(to_float, weights)]}, not {expected}")

    def compute_holdings(self, disks):
        with override_sizes(self.stripe_count):
            return compute_holdings(disks)

    def audit_disks(self, disks):
        with override_sizes(self.stripe_count):
            return compute_audit([build_join_report(read_state(disk, SHARE_FORMAT)) for disk in disks])


def list_fixture_names(*scenarios):
    return sorted(path.stem for path in FIXTURE_DIRECTORY.iterdir() if path.stem.split("-")[2].startswith(scenarios))


def load_fixture(name):
    return load_archive(name, FIXTURE_DIRECTORY)


def find_max_mass_error(disks, expected):
    """Return the error that rounding may leave in the mass of the old `disks`, relative to its largest value."""
    shares = [each for disk in disks.values() for each in read_state(disk, SHARE_FORMAT).upgrade.shares.values()]
    if any(each.is_duplicate for each in shares):
        # Each disk that has the share keeps the remainder of its own rounding.
        return TOLERANCE
    # An exchange in pairs keeps no remainder.
    return 1e-5 if expected.get("mixing") == "pairs" else 1e-12


def replace_strings(contents, replacements):
    """Return `contents` with other strings in the JSON headers of the state file."""
    disk = SimulatedDisk(random.Random(0), contents=contents)
    old_log, new_log = (FrameFile(disk.open_file(STATE_NAME, mode), STATE_NAME) for mode in ("read", "create"))
    for frame in old_log.scan_frames():
        payload = old_log.file.read(frame.offset, frame.size)
        (size,) = struct.unpack_from("<I", payload)
        header = payload[4 : 4 + size].decode()
        for old, new in replacements.items():
            header = header.replace(json.dumps(old), json.dumps(new))
        # The buffers stay aligned.
        header += " " * ((size - len(header)) % 8)
        new_log.append_frame([struct.pack("<I", len(header)), header.encode(), payload[4 + size :]])
    new_log.version = old_log.version
    new_log.sync()
    return disk.get_contents()


def flatten_tensors(tensors):
    return np.concatenate([tensor.ravel() for tensor in tensors.values()])


def compute_error(values, target):
    return np.linalg.norm(values - target) / np.linalg.norm(target)
