"""The entry point of the package: turns what a migration has saved into entries of the engine.

    open share --a question about its channel--> every peer --the receiver's cursor--> added, or dropped

A directory that holds less weight than it joined with, as after a suspend, makes up the difference with provisional
weight at its own estimate. So no update is magnified while the holders of that weight have yet to upgrade. It takes
exactly that back once they have.
"""

import logging
import math
import random
from collections.abc import Callable
from dataclasses import dataclass

import numpy as np

from pushsum.accounts.author_log import EntryId
from pushsum.accounts.joins import MAX_JOIN_VERSION, Join
from pushsum.accounts.records import ReplicaRecord
from pushsum.accounts.state import ReplicaState
from pushsum.base.arrays import Array
from pushsum.base.receipts import Receipts
from pushsum.engine.engine import Engine
from pushsum.errors import ProtocolError
from pushsum.overlay.clock import Clock
from pushsum.overlay.connections import Connection, Connections
from pushsum.overlay.effects import Archive
from pushsum.serialization import DecodeError
from pushsum.upgrade import verdicts
from pushsum.upgrade.notice_gossip import NoticeGossip
from pushsum.upgrade.old_branch import Recency, build_branch_record
from pushsum.upgrade.state import (
    ESTIMATE_BLOB_NAME,
    JOIN_LABEL,
    EstimateReplaced,
    LeaversMerged,
    OldDirectory,
    OpenShare,
    ShareSettled,
    Training,
    UpgradeRecord,
    UpgradeState,
    create_entry_id,
)
from pushsum.upgrade.succession import Succession
from pushsum.upgrade.verdicts import Verdict
from pushsum.wire.messages import upgrade as messages
from pushsum.wire.messages.upgrade import NoticeList, UpgradeMessage, WeightNotice

# Deciding reads every notice, so it runs at most this often.
_DECISION_ROUNDS = 0.25
# The coded mass, and its rounding remainder.
_MAX_ENTRY_BYTES_PER_VALUE = 16

_logger = logging.getLogger(__name__)


@dataclass(frozen=True, slots=True)
class Disk:
    """The saved state that an upgrade reads, and how it changes that. The flag of a write syncs it."""

    state: UpgradeState
    replica: ReplicaState
    receipts: Receipts
    archive: Archive
    write: Callable[[UpgradeRecord, bool], None]
    write_replica_record: Callable[[ReplicaRecord, bool], None]
    delete_unused_blobs: Callable[[], None]


class Upgrade:
    def __init__(self, disk: Disk, clock: Clock, connections: Connections, rng: random.Random) -> None:
        self._disk = disk
        self._state = disk.state
        self._clock = clock
        self._gossip = NoticeGossip(disk.state, disk.write, clock, connections, rng)
        self._succession = Succession(disk.state, disk.write, disk.archive, clock, connections, rng)
        # Whether anything has changed since the last decision, and the generation in which that was.
        self._has_changed = True
        self._generation_number = disk.replica.generation_number
        self._decide_at = -math.inf

    @property
    def has_old_estimate(self) -> bool:
        """Whether the peer has not been current since its migration."""
        return self._state.directory is not None and self._state.directory.has_estimate

    def load_old_estimate(self) -> Array:
        dtype = self._disk.replica.schema.estimate_dtype
        return np.frombuffer(self._disk.archive.load_blob(ESTIMATE_BLOB_NAME), dtype).copy()

    def is_update_open(self, update_index: int) -> bool:
        """Return whether a part of that update may be in an open share, or in a directory that has not upgraded."""
        directory = self._state.directory
        if directory is None or not 0 < update_index <= directory.update_count:
            return False
        ranges = [each.update_indexes for each in self._state.shares.values() if each.update_indexes]
        if any(first <= update_index <= last for first, last in ranges):
            return True
        holder_ids = directory.holder_ids if update_index > directory.published_count else ()
        return not all(self._is_counted(create_entry_id(each, JOIN_LABEL)) for each in holder_ids)

    def find_handover_blocker(self, *, is_leaving: bool) -> str | None:
        if is_leaving and not self._succession.is_finished:
            return "no running peer has taken what was open before its upgrade"
        return None

    def handle_message(self, connection: Connection, message: UpgradeMessage, *, is_active: bool) -> None:
        """Take in `message`, or raise ProtocolError. Only a peer that `is_active` succeeds a leaver."""
        match message:
            case messages.NoticeList():
                self._has_changed |= self._gossip.handle_list(message)
            case messages.NoticeDigest():
                self._gossip.handle_digest(connection, message)
            case messages.NoticeRequest():
                self._gossip.handle_request(connection, message)
            case messages.UpgradeHandoverReply():
                self._succession.handle_reply(message)
            case messages.UpgradeHandover() if is_active:
                self._succession.handle_handover(connection, message, self._disk.replica)
                self._has_changed = True

    def start_round(self) -> None:
        self._gossip.start_round()

    def advance(self, engine: Engine, *, is_leaving: bool) -> None:
        """Take every step that has become possible. Call it after `engine.advance`."""
        state, replica = self._state, self._disk.replica
        if replica.generation_number != self._generation_number:
            self._generation_number, self._has_changed = replica.generation_number, True
        if state.directory is not None and state.directory.has_estimate and engine.is_current:
            self._replace_estimate(state.directory)
        if state.claims:
            self._announce_claims()
        if self._has_changed and (state.shares or state.inboxes) and self._clock.is_due(self._decide_at):
            self._has_changed, self._decide_at = False, self._clock.now + _DECISION_ROUNDS * self._clock.period_s
            self._exchange_cursors()
            self._settle_shares(engine)
        if state.directory is not None and state.directory.leavers and engine.is_current:
            self._merge_leavers(engine, state.directory)
        if is_leaving:
            self._succession.advance()
        self._gossip.advance()

    def _is_counted(self, entry_id: EntryId) -> bool:
        return all(entry_id.is_in(each.total.manifest) for each in self._disk.replica.accounts)

    def _replace_estimate(self, directory: OldDirectory) -> None:
        if directory.training is not None:
            self._install_branches(directory.training, directory.update_count)
        self._disk.write(EstimateReplaced(), True)
        self._disk.delete_unused_blobs()
        self._clock.schedule(self._clock.now)

    def _install_branches(self, training: Training, update_count: int) -> None:
        replica, values, saved = self._disk.replica, self.load_old_estimate(), training.clock
        recency = Recency.from_training(training, self._clock.period_s)
        mixed_index = (saved.mixed_at or 0.0) / (saved.period_s or self._clock.period_s) + saved.round_offset
        receipts = (each for each in self._disk.receipts.recent.values() if each.update_index <= update_count)
        step_ages = [mixed_index - each.round_index for each in receipts if each.round_index <= mixed_index]
        for stripe, progress in zip(replica.stripes, list(replica.progress), strict=True):
            if record := build_branch_record(progress, stripe.index, stripe.select(values), recency, step_ages):
                self._disk.write_replica_record(record, True)

    def _announce_claims(self) -> None:
        now = min(max(0, int(self._clock.wall_time)), 2**62)
        weights = {
            claim.source_id: WeightNotice(now, claim.surplus_units, claim.generation_number)
            for claim in self._state.claims
            if claim.source_id not in self._state.weights
            and (claim.generation_number != self._generation_number or self._is_counted(claim.entry_id))
        }
        self._has_changed |= self._gossip.merge_notices(NoticeList(weights))

    def _exchange_cursors(self) -> None:
        self._gossip.merge_notices(NoticeList(cursors=verdicts.list_questions(self._state)))
        # An answer can make an inherited inbox valid, which then answers more.
        while self._gossip.merge_notices(NoticeList(cursors=verdicts.list_answers(self._state, self._state))):
            pass

    def _settle_shares(self, engine: Engine) -> None:
        if not self._disk.replica.has_joined:
            self._has_changed = True
            return
        for name, share in list(self._state.shares.items()):
            if (verdict := verdicts.judge_share(self._state, share, self._generation_number)) is not Verdict.OPEN:
                if verdict is Verdict.DUE and not self._add_entry(engine, share):
                    continue
                self._disk.write(ShareSettled(name, verdict is Verdict.DUE), True)
                self._disk.delete_unused_blobs()

    def _add_entry(self, engine: Engine, share: OpenShare) -> bool:
        """Add `share` to the engine. Return False if the disk budget has no room, or if it does not decode."""
        if not self._disk.archive.can_save_blob(_MAX_ENTRY_BYTES_PER_VALUE * self._disk.replica.schema.size):
            return False
        try:
            mass = verdicts.load_mass(self._state, share, self._disk.replica, self._disk.archive.load_blob)
        except (ProtocolError, DecodeError) as error:
            _logger.warning("cannot add the open share %s: %s", share.blob_name, error)
            return False
        engine.save_mass(
            mass, share.weight_units, share.lane, share.entry_id, share.update_indexes, is_in_doubt=share.is_duplicate
        )
        return True

    def _merge_leavers(self, engine: Engine, directory: OldDirectory) -> None:
        """Add the old leavers to the map of joins. In an old generation, their successors bring their weight."""
        if verdicts.is_old_generation(self._state, number := self._generation_number):
            version = min(2 * number + 1, MAX_JOIN_VERSION)
            known = self._disk.replica.joins
            leavers = {
                key: units for key, units in directory.leavers.items() if key not in known or known[key].has_left
            }
            engine.merge_joins({key: Join(units, version, number) for key, units in leavers.items()})
            self._disk.write(LeaversMerged(), False)
