"""Swarms that pushsum 0.1.0 left with open shares keep running after the upgrade."""

import contextlib
import itertools
import json
import random
import struct

import numpy as np
import pytest
from click.testing import CliRunner

from pushsum import Peer, read_holdings
from pushsum.cli import audit
from pushsum.cluster.ports import PortAllocator
from pushsum.errors import PeerStateError, StaleUpdateError
from pushsum.ledger.staged_shares import get_staged_id
from pushsum.node.core import PeerCore
from pushsum.storage.frames import FrameFile
from pushsum.storage.store import STATE_NAME, Store, read_state
from pushsum.testing.simulator.disk import SimulatedDisk
from tests.peer.support import wait_until
from tests.storage.simulated_swarm import SimulatedSwarm
from tests.storage.support import (
    FIXTURE_DIRECTORY,
    SWARM_NAMES,
    assert_mass_equal,
    assert_totals_equal,
    audit_disks,
    compute_error,
    compute_receipt_target,
    flatten_tensors,
    load_archive,
    write_directory,
)

LOSSLESS_NAMES = [name for name in SWARM_NAMES if load_archive(name)[1]["is_lossless"]]


def start_peers(swarm, disks, expected):
    """Only a peer that has no saved contact among the others gets seeds."""
    peers = {name: peer for name, peer in expected["peers"].items() if name in disks and not peer["has_left"]}
    addresses = {peer["address"] for peer in peers.values()} - {None}
    return {
        name: swarm.start_peer(
            disks[name], peer["address"], sorted(addresses) if addresses.isdisjoint(peer["addresses"]) else ()
        )
        for name, peer in peers.items()
    }


def load_live_disks(archive_name):
    disks, expected = load_archive(archive_name)
    return {name: disk for name, disk in disks.items() if not expected["peers"][name]["has_left"]}


def list_unsettled_ids(disks):
    """Return the shares that one of `disks` has committed, and that another still has staged."""
    states = [read_state(disk) for disk in disks.values()]
    outboxes = [each for state in states for each in state.outboxes.items()]
    committed_ids = {get_staged_id(channel, share) for channel, outbox in outboxes for share in outbox.shares}
    return [staged_id for state in states for staged_id in state.staged if staged_id in committed_ids]


def list_older_copies(disk):
    """Return the backups that could have been taken after each batch of the log."""
    log, copies = FrameFile(disk.open_file(STATE_NAME, "read"), STATE_NAME), []
    for _ in log.scan_frames():
        copies.append(SimulatedDisk(random.Random(0), "copy", disk.get_contents()))
        prefix = FrameFile(copies[-1].open_file(STATE_NAME, "write"), STATE_NAME)
        prefix.version, prefix.size = log.version, log.size
        prefix.trim_file()
        prefix.sync()
    return copies


def replace_strings(contents, replacements):
    """Return format 1 `contents` with other strings in the JSON headers of the state file."""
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
    new_log.version = 1
    new_log.sync()
    return disk.get_contents()


@pytest.mark.parametrize("name", LOSSLESS_NAMES)
def test_simulated_swarm_settles_its_shares_and_reaches_the_target_of_its_receipts(name, stripe_count):
    disks, expected = load_archive(name)
    swarm, target = SimulatedSwarm(), compute_receipt_target(expected)
    disks = {name: disk for name, disk in disks.items() if not expected["peers"][name]["is_joining"]}
    peers = start_peers(swarm, disks, expected)
    for round_count in (0, 0.03, 1, 39):
        swarm.run_rounds(round_count)
        assert_totals_equal(disks.values(), expected)
        assert audit_disks(disks.values()).is_balanced
    assert sum(peer.state.holding.weight for peer in peers.values()) == expected["weight_units"]
    assert max(compute_error(peer.get_estimate(), target) for peer in peers.values()) < 1e-3
    assert {data[8] for name in peers for data in disks[name].get_contents().values() if data} == {2}


@pytest.mark.parametrize("name", ["in_flight", "stripes"])
def test_disks_that_the_previous_release_migrated_settle_with_a_peer_that_upgrades_later(name):
    expected = load_archive(name)[1]
    for late_name, format1_disk in load_live_disks(name).items():
        disks, swarm = load_archive(name, FIXTURE_DIRECTORY / "migrated")[0], SimulatedSwarm()
        assert list_unsettled_ids(disks)
        del disks[late_name]
        peers = start_peers(swarm, disks, expected)
        swarm.run_rounds(20)
        disks[late_name] = format1_disk
        assert_totals_equal(disks.values(), expected)
        seeds = sorted(filter(None, (expected["peers"][each]["address"] for each in peers)))
        peers[late_name] = swarm.start_peer(format1_disk, expected["peers"][late_name]["address"], seeds)
        swarm.run_rounds(40)
        assert_totals_equal(disks.values(), expected)
        assert not list_unsettled_ids(disks)
        assert audit_disks(disks.values()).is_balanced
        assert sum(peer.state.holding.weight for peer in peers.values()) == expected["weight_units"]
        target = compute_receipt_target(expected)
        assert max(compute_error(peer.get_estimate(), target) for peer in peers.values()) < 1e-3


@pytest.mark.parametrize("name", ["in_flight", "stripes", "joining", "left"])
def test_real_peers_reach_the_target_of_their_receipts(name, swarm, tmp_path):
    disks, expected = load_archive(name)
    with contextlib.ExitStack() as resources:
        ports = resources.enter_context(contextlib.closing(PortAllocator("127.0.0.1", None, 1)))
        addresses = {f"host{index}:7400": f"127.0.0.1:{ports.allocate_port(index)}" for index in range(8)}
        replacements = addresses | {"simulation": swarm.swarm_id}
        directories = [
            write_directory(tmp_path / name, replace_strings(disk.get_contents(), replacements))
            for name, disk in disks.items()
        ]
        holdings = read_holdings(*directories)
        assert holdings.weight_units == expected["weight_units"]
        assert_mass_equal(flatten_tensors(holdings.mass), expected["mass"])
        assert CliRunner().invoke(audit.command, list(map(str, directories))).exit_code == 0

        peers, seeds = [], []
        for name, saved in sorted(expected["peers"].items(), key=lambda item: item[1]["is_joining"]):
            listen = None if saved["has_left"] else addresses.get(saved["address"])
            arguments = {"credentials": swarm.enroll_device(), "listen": listen, "seeds": tuple(seeds)}
            if saved["has_left"]:
                with pytest.raises(PeerStateError, match="has left"):
                    Peer(tmp_path / name, **arguments)
                continue
            peers.append(peer := resources.enter_context(Peer(tmp_path / name, **arguments)))
            seeds += [listen] if listen else []
            adopted = peer.get_join_receipt().adopted_tensors
            if saved["is_joining"]:
                saved |= {"is_joining": False, "contribution": flatten_tensors(adopted)}
            else:
                assert (adopted and flatten_tensors(adopted).tolist()) == saved["adopted"]
            assert (peer.get_checkpoint() or b"").decode() == (saved["checkpoint"] or "")
            for receipt in saved["receipts"]:
                assert peer.get_receipt(receipt["update_id"]).digest == receipt["digest"]
        target = compute_receipt_target(expected)
        wait_until(
            lambda: all(compute_error(flatten_tensors(each.get_estimate().tensors), target) < 1e-3 for each in peers)
        )
    holdings = read_holdings(*directories)
    assert_mass_equal(flatten_tensors(holdings.mass), holdings.weight * target)
    assert CliRunner().invoke(audit.command, list(map(str, directories))).exit_code == 0


@pytest.mark.parametrize("name", ["in_flight", "stripes"])
@pytest.mark.parametrize("is_beside_original", [False, True])
def test_restored_format_1_backup_is_rolled_back(name, is_beside_original):
    for disk_name, backup in load_live_disks(name).items():
        disks, expected = load_archive(name)
        swarm = SimulatedSwarm()
        peers = start_peers(swarm, disks, expected)
        swarm.run_rounds(20)
        if not is_beside_original:
            peers[disk_name].stop()
            lost = read_state(disks.pop(disk_name))
            expected["weight_units"] -= lost.holding.weight
            expected["mass"] -= lost.compute_mass()
        copy = swarm.start_peer(backup, "host8:7400" if is_beside_original else expected["peers"][disk_name]["address"])
        swarm.run_rounds(20)
        assert copy.state.ledger.rollback_count == 1
        for state in () if is_beside_original else map(read_state, disks.values()):
            # An owner returns a part of its sum to the incarnation that it has dropped, whose disk is gone.
            outbox = state.outboxes.get((state.ledger.head.incarnation, lost.ledger.head.incarnation))
            for share in outbox.shares if outbox else ():
                expected["mass"] -= state.sum_blocks(state.list_share_blocks(share))
        assert_totals_equal([*disks.values(), backup], expected)
        assert audit_disks([*disks.values(), backup]).is_balanced


@pytest.mark.parametrize("name", ["in_flight", "stripes"])
def test_two_copies_that_migrate_together_count_once(name):
    for backup in load_live_disks(name).values():
        disks, expected = load_archive(name)
        swarm = SimulatedSwarm()
        peers = [*start_peers(swarm, disks, expected).values(), swarm.start_peer(backup, "host8:7400")]
        swarm.run_rounds(30)
        assert sum(peer.state.ledger.rollback_count for peer in peers) == 1
        assert_totals_equal([*disks.values(), backup], expected)
        assert audit_disks([*disks.values(), backup]).is_balanced


@pytest.mark.parametrize("name", ["in_flight", "stripes", "dial_only"])
def test_older_copy_that_delivers_first_does_not_displace_the_shares_of_its_original(name):
    for disk_name, original in load_live_disks(name).items():
        outboxes, copies = read_state(original).outboxes, {}
        for copy in list_older_copies(original):
            for channel, outbox in read_state(copy).outboxes.items():
                if channel in outboxes and outbox.shares != outboxes[channel].shares:
                    copies.setdefault((channel, *outbox.shares), copy)
        for copy in dict.fromkeys(copies.values()):
            disks, expected = load_archive(name)
            swarm = SimulatedSwarm()
            start_peers(swarm, disks | {disk_name: copy}, expected)
            swarm.run_rounds(10)
            swarm.start_peer(disks[disk_name], "host8:7400")
            swarm.run_rounds(20)
            assert_totals_equal([*disks.values(), copy], expected)
            assert audit_disks([*disks.values(), copy]).is_balanced


@pytest.mark.parametrize("name", ["debt", "rolled_back"])
def test_debt_is_paid_after_the_migration(name):
    disks, expected = load_archive(name)
    swarm = SimulatedSwarm()
    peers = start_peers(swarm, disks, expected).values()
    swarm.run_rounds(60)
    report = audit_disks(disks.values())
    assert report.is_balanced
    assert report.owed_weight == 0
    assert_totals_equal(disks.values(), expected)
    target = np.array(expected["mass"]) / report.live_weight
    assert max(compute_error(peer.get_estimate(), target) for peer in peers) < 1e-3


def test_round_index_continues_and_an_old_estimate_is_stale_offline():
    expected = load_archive("in_flight")[1]
    for name, disk in load_live_disks("in_flight").items():
        peer = SimulatedSwarm().start_peer(disk, None)
        core, now = peer.node.core, peer.node.now
        estimate = peer.node.run_batch(PeerCore.get_estimate)
        saved_round_index = expected["peers"][name]["local_time"] // core.get_status(now).round_period_s
        assert 0 <= estimate.round_index <= saved_round_index < core.get_status(now).round_index
        assert not estimate.is_current
        with pytest.raises(StaleUpdateError):
            core.submit_update(np.ones(peer.state.schema.size), "offline", now, base_round_index=estimate.round_index)


@pytest.mark.parametrize("name", ["stripes", "suspended"])
def test_an_update_that_the_release_magnified_is_never_served_as_current(name, monkeypatch):
    def recover_with_update(store):
        """As in 0.1, an update enters its peer's estimate divided by the weight that the peer holds."""
        state = recover(store)
        if state.holding.weight:
            state.holding.estimate[next(indexes)] += 1e6 * state.joined_weight / state.holding.weight
            vars(state.holding).pop("_digests", None)
        return state

    disks, expected = load_archive(name)
    light_names = sorted(disks, key=lambda key: read_state(disks[key]).holding.weight)[:2]
    recover, indexes, swarm = Store.recover, itertools.count(), SimulatedSwarm()
    monkeypatch.setattr(Store, "recover", recover_with_update)
    peers = [*start_peers(swarm, {key: disks.pop(key) for key in light_names}, expected).values()]
    assert max(peer.get_estimate().max() for peer in peers) > 1.9e6
    for step_index in range(250):
        if step_index == 100:
            peers += start_peers(swarm, disks, expected).values()
        swarm.run_rounds(0.1)
        current_peers = [peer for peer in peers if peer.node.run_batch(PeerCore.get_estimate).is_current]
        assert all(peer.get_estimate().max() < 1.01e6 for peer in current_peers)
    assert len(current_peers) == len(peers)
