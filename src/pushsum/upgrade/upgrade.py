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
from dataclasses import dataclass, replace
from functools import partial

import numpy as np

from pushsum.accounts.author_log import EntryId
from pushsum.accounts.joins import MAX_JOIN_VERSION, Join
from pushsum.accounts.records import ReplicaRecord
from pushsum.accounts.state import ReplicaState
from pushsum.accounts.sums import Lane
from pushsum.base.arrays import Array
from pushsum.base.receipts import Receipts
from pushsum.base.weights import to_float
from pushsum.engine.engine import Engine
from pushsum.errors import ProtocolError
from pushsum.overlay.clock import Clock
from pushsum.overlay.connections import Connection, Connections
from pushsum.overlay.effects import Archive
from pushsum.serialization import DecodeError
from pushsum.upgrade import verdicts
from pushsum.upgrade.blocks import BLOCKS_SERIALIZER, RawBlock
from pushsum.upgrade.notice_gossip import NoticeGossip
from pushsum.upgrade.old_branch import build_branch_record, count_later_steps, describe_old_side, has_old_branch
from pushsum.upgrade.state import (
    ESTIMATE_BLOB_NAME,
    JOIN_LABEL,
    REPAYMENT_LABEL,
    STEP_BLOB_NAME,
    DirectoryAnnounced,
    DirectorySuperseded,
    EstimateReplaced,
    LeaversMerged,
    OldDirectory,
    OldStep,
    OldStepSettled,
    OpenShare,
    ShareSettled,
    Training,
    UpgradeRecord,
    UpgradeState,
    WeightClaim,
    WeightCorrection,
    compute_id,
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

# 0.4 used holder ids below 4 for states of an update in which no particular peer holds it.
_PSEUDO_HOLDER_IDS = frozenset(map(compute_id, range(4)))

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
        # A directory adds nothing before it knows whether a copy of it has, and how far the others have trained.
        directory = disk.state.directory
        self._needs_notices = directory is not None and (
            directory.has_estimate or directory.join_blob_name in disk.state.shares
        )
        # Release 0.5 recorded only the notice itself.
        self._has_announced = directory is not None and (
            directory.has_announced or (not directory.digest and directory.source_id in disk.state.weights)
        )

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
        if directory.step is not None and update_index >= directory.step.update_index:
            return True
        ranges = [each.update_indexes for each in self._state.shares.values() if each.update_indexes]
        if any(first <= update_index <= last for first, last in ranges):
            return True
        holder_ids = directory.holder_ids if update_index > directory.published_count else ()
        return any(self._is_holder_missing(directory, each) for each in set(holder_ids) - _PSEUDO_HOLDER_IDS)

    def count_passed_updates(self) -> int:
        """Return the index up to which this disk's updates have been passed to the engine."""
        if (directory := self._state.directory) is not None:
            if (join := self._state.shares.get(directory.join_blob_name)) and join.update_indexes:
                return 0
            if directory.step is not None:
                return directory.step.update_index - 1
        return self._disk.receipts.count

    def is_update_unknown(self, update_index: int) -> bool:
        """Return whether no disk will ever show that all of that update counts."""
        if (directory := self._state.directory) is None:
            return False
        # An old model replaces the mass of the directories that have upgraded before it, too.
        is_replaced = has_old_branch(self._disk.replica.progress)
        ranges = directory.unknown_indexes, directory.unconfirmed_indexes if is_replaced else None
        return any(first <= update_index <= last for first, last in filter(None, ranges))

    def find_handover_blocker(self, *, is_leaving: bool) -> str | None:
        if (directory := self._state.directory) is not None:
            if directory.step or (self._needs_notices and directory.join_blob_name in self._state.shares):
                return "it has not published what it had saved before its upgrade"
            if is_leaving and directory.has_estimate and directory.training is not None:
                return "it has not been current since its upgrade, and may have a newer model than the swarm"
        if is_leaving and not self._succession.is_finished(self._disk.replica.generation_number):
            return "no running peer has taken what was open before its upgrade"
        return None

    def take_old_step(self, staleness_limit_rounds: int) -> tuple[OldStep, Array | None] | None:
        """Return the old directory's unsent step once it is due, with its delta, or with None if it is stale.

        The caller saves or drops it in the same batch.
        """
        directory = self._state.directory
        if directory is None or directory.has_estimate or (step := directory.step) is None:
            return None
        delta = np.frombuffer(self._disk.archive.load_blob(STEP_BLOB_NAME), np.float64).copy()
        age_rounds = self._clock.round_index - step.round_index
        later_count = count_later_steps(self._disk.replica.progress, directory.training, delta)
        self._disk.write(OldStepSettled(is_unknown=False), True)
        self._disk.delete_unused_blobs()
        return step, None if min(age_rounds, later_count) > staleness_limit_rounds else delta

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
            case messages.UpgradeHandover() if is_active and not self._needs_notices:
                self._succession.handle_handover(connection, message, self._disk.replica)
                self._has_changed = True

    def start_round(self) -> None:
        self._gossip.start_round()

    def advance(self, engine: Engine, *, is_leaving: bool) -> None:
        """Take every step that has become possible. Call it after `engine.advance`."""
        state, replica = self._state, self._disk.replica
        if replica.generation_number != self._generation_number:
            self._generation_number, self._has_changed = replica.generation_number, True
        if self._needs_notices and not (self._gossip.has_caught_up or engine.is_alone):
            self._gossip.catch_up()
            return
        if self._needs_notices and state.directory is not None:
            self._needs_notices = False
            self._check_for_copy(engine, state.directory)
        if state.claims:
            self._announce_claims()
        if (
            self._has_changed
            and (state.shares or state.inboxes or state.corrections)
            and self._clock.is_due(self._decide_at)
        ):
            self._has_changed, self._decide_at = False, self._clock.now + _DECISION_ROUNDS * self._clock.period_s
            self._exchange_cursors()
            self._settle_shares(engine)
        if state.directory is not None and state.directory.has_estimate and engine.is_current:
            self._replace_estimate(state.directory)
            if is_leaving:
                # The successor must also have the branches that this has installed.
                engine.begin_handover(is_permanent=True)
        if state.directory is not None and state.directory.leavers and engine.is_current:
            self._merge_leavers(engine, state.directory)
        if is_leaving:
            self._succession.advance(self._generation_number)
        self._gossip.advance()

    def _is_counted(self, entry_id: EntryId) -> bool:
        return all(entry_id.is_in(each.total.manifest) for each in self._disk.replica.accounts)

    def _is_holder_missing(self, directory: OldDirectory, author_id: int) -> bool:
        """A holder has nothing to add if it has left, or was in an earlier generation."""
        replica, join_id = self._disk.replica, directory.holder_join_ids.get(author_id)
        join = None if join_id is None else replica.joins.get(join_id)
        if join is not None and (join.has_left or join.generation_number < replica.generation_number):
            return False
        return not self._is_counted(create_entry_id(author_id, JOIN_LABEL))

    def _check_for_copy(self, engine: Engine, directory: OldDirectory) -> None:
        """Its shares add up only together, so none may join those of a copy with other contents."""
        notice = self._state.weights.get(directory.source_id)
        if notice is None or self._has_announced or directory.join_blob_name not in self._state.shares:
            return
        self._disk.write(OldStepSettled(is_unknown=True), True)
        # A later generation has the other copy's weight under other entry ids.
        has_switched = not self._state.shares[directory.join_blob_name].stripe_count
        if notice.digest != directory.digest or has_switched:
            update_count = notice.update_count if notice.digest else directory.update_count
            differences = () if has_switched else self._save_differences(directory, notice)
            self._disk.write(DirectorySuperseded(update_count, differences), True)
            replica = self._disk.replica
            if (join := replica.joins[replica.join_id]).generation_number != notice.generation_number:
                version = min(join.version + 2, MAX_JOIN_VERSION - 1)
                engine.merge_joins(
                    {replica.join_id: replace(join, version=version, generation_number=notice.generation_number)}
                )
        self._disk.delete_unused_blobs()

    def _save_differences(self, directory: OldDirectory, notice: WeightNotice) -> tuple[OpenShare, ...]:
        """Return shares of the weight that has come or gone since a backup, and of either copy's provisional weight.

        `notice` is from the other copy. No disk has its mass any more, so they have the estimate of `directory`.
        """
        surplus_units = sum(each.surplus_units for each in self._state.claims if each.source_id == directory.source_id)
        units, number = surplus_units - notice.surplus_units, self._generation_number
        if notice.generation_number != number or not directory.has_estimate:
            return ()
        author_id = compute_id(directory.source_id)
        source_id = compute_id(author_id, JOIN_LABEL)
        if not (notice.digest and notice.version < directory.version) or source_id in self._state.weights:
            units = 0
        weights = {create_entry_id(author_id, JOIN_LABEL if units > 0 else REPAYMENT_LABEL): units} if units else {}
        # The other copy's disk may be gone before it takes back its provisional weight.
        repayment_id = create_entry_id(directory.author_id, REPAYMENT_LABEL)
        if notice.surplus_units < 0 and not self._is_counted(repayment_id):
            weights[repayment_id] = notice.surplus_units
        estimate, shares = self.load_old_estimate(), []
        if not self._disk.archive.can_save_blob(len(weights) * estimate.nbytes):
            return ()
        for entry_id, weight_units in weights.items():
            share = OpenShare(entry_id, weight_units, Lane.MODEL, number, 1, is_duplicate=True)
            shares.append(replace(share, is_repayment=weight_units < 0, is_surplus=weight_units > 0))
            blocks = (RawBlock(0, to_float(weight_units), estimate),)
            self._disk.archive.save_blob(share.blob_name, BLOCKS_SERIALIZER.encode(blocks))
        if units < 0:
            own_notice = WeightNotice(self._get_announcement_time(), units, number)
            self._gossip.merge_notices(NoticeList({source_id: own_notice}))
        return tuple(shares)

    def _get_announcement_time(self) -> int:
        return min(max(0, int(self._clock.wall_time)), 2**62)

    def _replace_estimate(self, directory: OldDirectory) -> None:
        is_model_lost = directory.training is not None and self._install_branches(directory.training)
        # A trained swarm ignores the mass of the old directories, apart from the updates that their authors had kept.
        has_trained = any(each.branches for each in self._disk.replica.progress)
        indexes = (1, directory.update_count) if is_model_lost else directory.unconfirmed_indexes
        self._disk.write(EstimateReplaced(indexes if has_trained else None), True)
        self._disk.delete_unused_blobs()
        self._clock.schedule(self._clock.now)

    def _install_branches(self, training: Training) -> bool:
        """Return whether the old model has only plain updates beyond the swarm's, which no merge can weigh."""
        replica, values = self._disk.replica, self.load_old_estimate()
        old = describe_old_side(training, self._state, replica, self._disk.receipts, self._clock.period_s)
        for stripe, progress in zip(replica.stripes, list(replica.progress), strict=True):
            if record := build_branch_record(progress, stripe.index, stripe.select(values), old):
                self._disk.write_replica_record(record, True)
        return not (training.is_trained or old.step_rates) and old.recency.distance > old.averaged_distance

    def _announce_claims(self) -> None:
        now = self._get_announcement_time()
        weights = {
            claim.source_id: self._build_notice(claim, now)
            for claim in self._state.claims
            if claim.source_id not in self._state.weights
            and (claim.generation_number != self._generation_number or self._is_counted(claim.entry_id))
        }
        if self._state.directory is not None and self._state.directory.source_id in weights:
            self._disk.write(DirectoryAnnounced(), True)
        self._has_changed |= self._gossip.merge_notices(NoticeList(weights))

    def _build_notice(self, claim: WeightClaim, now: int) -> WeightNotice:
        notice, directory = WeightNotice(now, claim.surplus_units, claim.generation_number), self._state.directory
        if directory is None or claim.source_id != directory.source_id:
            return notice
        notice = replace(
            notice, digest=directory.digest, update_count=directory.update_count, version=directory.version
        )
        if (training := directory.training) is None:
            return notice
        has_branches = any(each.branches for each in self._disk.replica.progress)
        distance = 0.0 if training.is_trained or has_branches else training.distance
        return replace(notice, step_rate=training.step_rate, averaged_distance=distance)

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
            if (verdict := self._judge_share(share)) is not Verdict.OPEN:
                if verdict is Verdict.DUE and not self._add_entry(engine, share):
                    continue
                self._disk.write(ShareSettled(name, verdict is Verdict.DUE, self._generation_number), True)
                self._disk.delete_unused_blobs()
        corrections = self._state.list_correction_shares(self._generation_number)
        if corrections and verdicts.is_old_generation(self._state, self._generation_number):
            for share in corrections:
                if not all(map(partial(self._has_entry, share.entry_id), range(len(self._disk.replica.stripes)))):
                    self._add_entry(engine, share)

    def _judge_share(self, share: OpenShare) -> Verdict:
        """A copy that `_check_for_copy` has missed must not take back weight that its original never added."""
        if (
            share.is_repayment
            and (directory := self._state.directory)
            and share.entry_id.author_id == directory.author_id
        ):
            notice = self._state.weights.get(directory.source_id)
            if notice is not None and notice.surplus_units != share.weight_units:
                return Verdict.CREDITED
        return verdicts.judge_share(self._state, share, self._generation_number)

    def _has_entry(self, entry_id: EntryId, stripe_index: int) -> bool:
        replica = self._disk.replica
        is_counted = entry_id.is_in(replica.accounts[stripe_index].total.manifest)
        return is_counted or entry_id in replica.logs[stripe_index].list_entry_ids()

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
        """Add the old leavers to the map of joins, from which later generations take their weight.

        In an old generation their successors bring that weight too, so a correction takes it back.
        """
        if not verdicts.is_old_generation(self._state, number := self._generation_number):
            return
        known, version = self._disk.replica.joins, min(2 * number + 1, MAX_JOIN_VERSION)
        added = {key: Join(units, version, number) for key, units in directory.leavers.items() if key not in known}
        earlier = {key: known[key] for key in directory.leavers.keys() - added.keys()}
        earlier = {key: each for key, each in earlier.items() if each.has_left and each.generation_number < number}
        engine.merge_joins(added)
        corrections = {
            compute_id(key): WeightCorrection(-each.weight_units, each.generation_number)
            for key, each in (added | earlier).items()
        }
        self._disk.write(LeaversMerged(corrections), True)
        self._has_changed = True
        self._clock.schedule(self._clock.now)
