"""Creates the archives in format1/. It needs pushsum 0.1.0, whose simulator writes them and whose replay reads them:

    PYTHONPATH=RELEASE/src python -m tests.storage.create_format1_fixtures OUTPUT_DIRECTORY [FIRST_SEED SEED_COUNT]

An archive has the data directories of one swarm at one instant, and expected.json. With seeds, the script instead
writes each feature that occurs in them, under all faults. Set PUSHSUM_FORMAT1_DIRECTORY to test those archives.
Never replace a committed archive: it stands for directories that users hold.
"""

import dataclasses
import itertools
import logging
import sys
import tempfile
from pathlib import Path
from types import SimpleNamespace
from unittest import mock

import numpy as np
from pushsum.protocol import audit, inheritance, node
from pushsum.simulation import scheduler
from pushsum.simulation import swarm as simulation

from pushsum import Peer, read_holdings
from pushsum.network import authority
from pushsum.settings import SwarmSettings
from pushsum.storage.files import LocalDirectory
from pushsum.storage.store import STATE_NAME, Store
from pushsum.tensors.schema import TensorSchema
from tests.storage.archives import write_archive

# With these faults, the target is that of the receipts.
LOSSLESS_FAULTS = ("update", "update", "power_loss", "crash", "suspend", "leave", "join", "partition", "cut", "pause")
COPY_FAULTS = ("update", "power_loss", "crash", "suspend", "old_disk", "clone")
# Archive name -> the faults, and the features that the swarm must have. Capitalized ones are records in a log.
CASES = {
    "reserved": (LOSSLESS_FAULTS, "reserved aborted staged ShareReserved:LatticePlan ShareAborted"),
    "in_flight": (LOSSLESS_FAULTS, "weight_in_flight credited UpdateSaved:sparse ShareReceived:LatticeContent"),
    "stripes": (LOSSLESS_FAULTS, "stripe_in_flight ShareReserved:StripeContent ShareReceived:StripeContent"),
    "partial": (LOSSLESS_FAULTS, "partial_in_snapshot ShareRefined"),
    "dormant": (LOSSLESS_FAULTS, "dormant_commit dormant_staged ShareMadeDormant"),
    "dial_only": (LOSSLESS_FAULTS, "in_flight_to_dial_only ShareCredited:replace"),
    "retired": (LOSSLESS_FAULTS, "staged_for_retired AccountsRetired"),
    "suspended": (LOSSLESS_FAULTS, "suspended ShareReserved:HandoverPlan ShareReserved:Float32Plan PendingMerged"),
    "stale": (LOSSLESS_FAULTS, "stale_mass ShareCredited:hold InstallmentReleased"),
    "joining": (LOSSLESS_FAULTS, "joining adopted Adopted"),
    "left": (LOSSLESS_FAULTS, "left Left"),
    "late_credit": (LOSSLESS_FAULTS, "late_credit ShareCredited:defer"),
    "debt": (COPY_FAULTS, "negative_weight RolledBack"),
    "rolled_back": (COPY_FAULTS, "write_off RolledBack"),
    "cloned": (COPY_FAULTS, "SequenceAdvanced"),
    "never_started": (LOSSLESS_FAULTS, "never_started"),
}


class Swarm(simulation.Swarm):
    def __init__(self, seed, size):
        dtype = (np.float32, np.float64)[seed % 3 == 2]
        self.model = {"bias": np.zeros(3, dtype), "kernel": np.zeros(size, np.float32)}
        super().__init__(seed, scheduler.Scheduler())

    def _draw_configs(self):
        self.schema = TensorSchema.from_tensors(self.model)
        return super()._draw_configs()

    def list_devices(self):
        leavers = [device for device in self.departed_devices if device.state and device.state.has_left]
        return [device for device in [*self.devices.values(), *leavers] if STATE_NAME in device.disk.list_names()]


def save_and_track_features(store, effects, state, save=Store.save):
    snapshot_count, features = store.counters["snapshots"], vars(store._files).setdefault("features", set())
    save(store, effects, state)
    for record in effects.records:
        detail = getattr(record, "plan", None) or getattr(record, "content", None)
        kind = "sparse" if hasattr(record, "delta") and record.delta.block_mask else type(detail).__name__
        features |= {type(record).__name__, f"{type(record).__name__}:{getattr(record, 'mode', kind)}"}
    if store.counters["snapshots"] > snapshot_count:
        features.clear()
        features.update(["partial_in_snapshot"] if state.partial else [])


def list_features(devices):
    committed_ids = {key for device in devices for key, share in device.state.outgoing.items() if share.is_committed}
    features = set()
    for device in devices:
        state, ledger = device.state, device.state.ledger
        staged = {key: share for key, share in state.incoming.items() if share.mass}
        in_flight = [share for key, share in staged.items() if key in committed_ids]
        credits = [credit.weight for entry in ledger.chain[1:] for credit in entry.late_credits]
        retired = {entry.incarnation for entry in ledger.chain[: ledger.retired_count]}
        conditions = {
            "reserved": any(share.mass for share in state.outgoing.values()),
            "aborted": any(not share.mass and not share.is_committed for share in state.outgoing.values()),
            "partial": state.partial,
            "staged": staged,
            "staged_for_retired": any(share.weight and share.receiver_incarnation in retired for share in in_flight),
            "weight_in_flight": any(share.weight for share in in_flight),
            "stripe_in_flight": sum(not share.weight for share in in_flight) > 1,
            "in_flight_to_dial_only": in_flight and device.config.is_dial_only,
            "credited": any(key in committed_ids and key not in staged for key in state.incoming),
            "dormant_commit": any(share.dormant_since for share in state.outgoing.values()),
            "dormant_staged": any(share.dormant_since for share in staged.values()),
            "suspended": not (device.node or state.compute_weight() or state.has_left or state.is_joining),
            "stale_mass": any(held.weight > 0 for held in state.held),
            "debt": state.compute_owed_weight(),
            "negative_weight": state.compute_weight() < 0,
            "late_credit": any(weight > 0 for weight in credits),
            "write_off": any(weight < 0 for weight in credits),
            "joining": state.is_joining,
            "adopted": state.has_adopted,
            "left": state.has_left,
            "never_started": not ledger.chain,
        }
        features.update(vars(device.disk).get("features", ()), filter(conditions.get, conditions))
    return features


def run_swarm(seed, faults, size):
    """Yield the swarm and its features at short intervals."""
    node.MAX_ACCOUNT_COUNT = 1 if seed % 4 == 3 else 20_000
    swarm = Swarm(seed, size)
    for _ in range(3000):
        yield swarm, list_features(swarm.list_devices())
        swarm.scheduler.run_for(swarm.settings.round_period_s / 100)
        if swarm.rng.random() < 0.015:
            simulation.FAULTS[swarm.rng.choice(faults)](swarm)


def describe_peer(state, store, member):
    ledger, context = state.ledger, SimpleNamespace(state=state, archive=store)
    adopted = np.frombuffer(store.load_blob("adopted"), np.float32) if state.has_adopted else None
    contribution = (member.model if adopted is None else adopted).astype(np.float64)
    for update_id, receipt in state.receipts.recent.items():
        contribution += receipt.scale * member.updates[update_id].astype(np.float64)
    # The migration keeps the exact mass of a blob that is still on disk but due for deletion.
    with mock.patch.object(inheritance, "_get_retained_names", return_value=store._blob_names):
        debts = [inheritance.compute_debt(context, depth) for depth in range(1, len(ledger.chain))]
    return {
        "weight_units": state.compute_weight(),
        "mass": state.compute_mass(),
        "estimate": state.holding.estimate,
        "joined_weight": member.weight,
        "contribution": contribution,
        "adopted": adopted,
        "is_joining": state.is_joining,
        "has_left": state.has_left,
        "receipts": list(state.receipts.recent.values()),
        "checkpoint": state.checkpoint and state.checkpoint.decode(),
        "local_time": state.profile.clock - (state.profile.clock_origin or 0.0),
        "addresses": sorted({*state.contacts.view, *state.contacts.anchors, *state.contacts.lost}),
        "chain": [(entry.incarnation, entry.sequence, entry.started_at) for entry in ledger.chain],
        "evidence": [dataclasses.astuple(each.lineage) for each in ledger.sightings.values()],
        "joins": list(ledger.joins.items()),
        "join_holders": ledger.join_holders,
        "rollback_count": ledger.rollback_count,
        "debts": [{"mass": mass, "weight_units": weight} for mass, weight in debts],
    }


def write_swarm(path, swarm, *, is_lossless):
    contents, peers, reports = {}, {}, []
    with tempfile.TemporaryDirectory() as directory:
        for device in swarm.list_devices():
            name = device.history.name.replace("/", "-")
            Path(directory, name).mkdir()
            contents[name] = device.disk.get_contents()
            for file_name, data in contents[name].items():
                Path(directory, name, file_name).write_bytes(data)
            store = Store(LocalDirectory(Path(directory, name)))
            state = store.recover()
            peers[name] = describe_peer(state, store, device.history.member)
            peers[name]["address"] = None if device.config.is_dial_only else simulation.get_address(device.config.host)
            reports.append(audit.build_ledger_report(state))
            store.close()
        holdings = read_holdings(*(Path(directory, name) for name in peers))
    expected = {
        "peers": peers,
        "weight_units": holdings.weight_units,
        "mass": np.concatenate(list(holdings.mass.values())),
        "audit": audit.compute_audit(reports),
        "is_lossless": is_lossless,
    }
    write_archive(path, contents, expected)


def write_unchecked_adopt(path):
    """Write directories that acknowledged an update, and that pushsum 0.1.0 cannot read."""
    contents, expected = {}, {}
    with tempfile.TemporaryDirectory() as directory:
        credentials = Path(directory, "credentials")
        authority.create_swarm(Path(directory, "swarm"), SwarmSettings())
        authority.enroll_device(Path(directory, "swarm"), "device", credentials)
        values = {"none": None, "zero": 0, "one": 1, "float": 1.0, "string": "yes", "list": [], "dict": {"a": 1}}
        for name, adopt in values.items():
            arguments = {"model": {"w": np.arange(3, dtype=np.float32)}, "weight": 2.0, "listen": None, "adopt": adopt}
            with Peer(Path(directory, name), credentials=credentials, **arguments) as peer:
                expected[name] = peer.submit_update({"w": np.ones(3)}, update_id="update", checkpoint=b"trainer")
            contents[name] = {file.name: file.read_bytes() for file in Path(directory, name).iterdir()}
    write_archive(path, contents, expected)


def is_small(step):
    devices = step[0].list_devices()
    return len(devices) <= 5 and sum(len(device.disk.list_names()) for device in devices) <= 20


def write_cases(output_directory):
    write_unchecked_adopt(output_directory / "unchecked_adopt")
    for faults in (LOSSLESS_FAULTS, COPY_FAULTS):
        cases = {name: set(features.split()) for name, (each, features) in CASES.items() if each is faults}
        runs = (itertools.takewhile(is_small, run_swarm(seed, faults, 66)) for seed in itertools.count())
        for swarm, features in itertools.chain.from_iterable(runs):
            listener_count = sum(not device.config.is_dial_only for device in swarm.devices.values())
            for name in [name for name in cases if cases[name] <= features]:
                if listener_count >= 2:
                    write_swarm(output_directory / "swarms" / name, swarm, is_lossless=faults is LOSSLESS_FAULTS)
                    del cases[name]
            if not cases:
                break


def write_seeds(output_directory, first_seed, seed_count):
    for seed in range(first_seed, first_seed + seed_count):
        seen_features = set()
        for index, (swarm, features) in enumerate(run_swarm(seed, list(simulation.FAULTS), 66 if seed % 25 else 9000)):
            if index >= 500 and not features <= seen_features:
                seen_features |= features
                write_swarm(output_directory / f"{seed}-{index}", swarm, is_lossless=False)


if __name__ == "__main__":
    logging.disable()
    Store.save = save_and_track_features
    (write_seeds if sys.argv[2:] else write_cases)(Path(sys.argv[1]), *map(int, sys.argv[2:]))
