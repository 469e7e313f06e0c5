"""An owner's side of recovery: it takes a checkpoint whenever its sums are empty, and reports it to its neighbors.

    taken -- non-members have acknowledged their shares --> announced to the members, ahead of the publish if possible
          -- a round later, if the members have acknowledged theirs --> confirmed to all neighbors

Only members vote in a recovery, so a checkpoint is not announced while another neighbor may lack a share of it.
"""

import math
from collections.abc import Iterable
from dataclasses import dataclass, replace
from typing import NamedTuple

from pushsum.base import tuning
from pushsum.codec.masking import derive_sealing_key
from pushsum.ledger.channels import Channel
from pushsum.ledger.shares import Contact
from pushsum.ledger.weights import to_float
from pushsum.mixing.context import MixingComponent, MixingContext
from pushsum.overlay.connections import Connection
from pushsum.wire.configuration import GroupConfiguration
from pushsum.wire.messages.recovery import MAX_WITNESS_COUNT, ChannelCursors, CheckpointReport, SumCheckpoint
from pushsum.wire.versions import Feature

# Neighbors keep their flows in memory, so each of a checkpoint's two waits for acknowledgments ends after this long.
_MAX_ACKNOWLEDGMENT_WAIT_ROUNDS = 2.5
# By then an announcement has reached every member, also one that has no share to acknowledge.
_MIN_CONFIRMATION_DELAY_ROUNDS = 0.5


@dataclass(slots=True)
class _Entry:
    checkpoint: SumCheckpoint
    taken_at: float
    announced_at: float = math.inf


class _Reported(NamedTuple):
    """What the reports on one connection have said."""

    # `_Entry.taken_at` of the last checkpoint.
    taken_at: float
    confirmed_sequence: int
    untracked_sequence: int
    witnesses: tuple[Contact, ...] | None
    weights: tuple[float, float]


class Checkpointer(MixingComponent):
    def __init__(self, context: MixingContext) -> None:
        super().__init__(context)
        self._incarnation = self._state.ledger.head.incarnation
        # From the confirmed one on.
        self._entries: list[_Entry] = []
        self._confirmed_sequence = self._untracked_sequence = 0
        self._swarm_round = self._clock.swarm_round
        # The time of the first flow since the last checkpoint.
        self._changed_at = math.inf
        # By incarnation: the other members; the neighbors with a flow since the confirmed checkpoint, each with the
        # time of its last one; and the neighbors that may need a report.
        self._members: dict[int, Contact] = {}
        self._neighbors: dict[int, tuple[Contact, float]] = {}
        self._due: dict[int, Contact] = {}
        self._masked_stripes: set[int] = set()
        self._reported: dict[Connection, _Reported] = {}

    def record_flow(self, neighbor: Contact, *, is_upload: bool = False) -> None:
        """List `neighbor` in the next checkpoint, because a share between the two has entered or left a sum.

        Without the feature, `neighbor` compensates nothing. That loses an upload, but counts any other flow twice.
        """
        self._changed_at = min(self._changed_at, self._clock.now)
        self._neighbors[neighbor.incarnation] = neighbor, self._clock.now
        self._due[neighbor.incarnation] = neighbor
        connection = self._connections.get_by_contact(neighbor)
        if not is_upload and connection is not None and Feature.SUM_RECOVERY not in connection.features:
            self._untracked_sequence = self._writer.sequence
            self._due |= self._members

    def record_masked_upload(self, member: Contact, stripe_index: int) -> None:
        self._masked_stripes.add(stripe_index)
        self.record_flow(member, is_upload=True)

    def repeat_report(self, connection: Connection) -> None:
        """Report all checkpoints on `connection` again, and list its other end in the next one."""
        self._reported.pop(connection, None)
        self.record_flow(connection.contact, is_upload=True)

    def reconfigure(self) -> None:
        members = {each.contact.incarnation: each.contact for each in self._group.configuration.members}
        del members[self._incarnation]
        self._members = members
        self._queue_reports()

    def advance(self, *, has_published: bool) -> None:
        """Take, announce and confirm checkpoints. `has_published` says that each owned stripe has just been published.

        Call it before the shares of that publish are sent.
        """
        clock, owned_stripes = self._clock, self._group.owned_stripes
        if self._incarnation not in self._state.ledger.inboxes:
            return
        if has_published or clock.swarm_round != self._swarm_round or not self._entries:
            self._swarm_round = clock.swarm_round
            self._confirm_checkpoints()
            sums = self._state.holding.sums.keys() - (owned_stripes if has_published else ())
            # The stripes' publishes may be withheld in turn.
            delay_s = (tuning.MAX_WITHHOLDING_ROUNDS + 2) * clock.period_s if sums else 0.0
            if not self._entries or clock.now >= self._changed_at + delay_s:
                self._take_checkpoint()
        self._announce_checkpoints()
        due, self._due = self._due, {}
        for connection in filter(None, map(self._connections.get_by_contact, due.values())):
            self.send_report(connection)

    def send_report(self, connection: Connection) -> None:
        """Send a `CheckpointReport` on `connection`, unless it would say nothing new."""
        inbox, incarnation = self._state.ledger.inboxes.get(self._incarnation), connection.contact.incarnation
        if inbox is None or Feature.SUM_RECOVERY not in connection.features:
            return
        is_member, previous = incarnation in self._members, self._reported.get(connection)
        group, taken_at = self._group.configuration, previous.taken_at if previous else -math.inf
        member = group.by_peer_id.get(connection.contact.peer_id)
        entries = [
            each
            for each in self._entries
            if each.taken_at > taken_at
            and each.announced_at < math.inf
            and (is_member or incarnation in each.checkpoint.voters or self._is_confirmed(each))
        ]
        reported = _Reported(
            entries[-1].taken_at if entries else taken_at,
            self._confirmed_sequence,
            self._untracked_sequence * is_member,
            None if is_member else self._list_witnesses(),
            (to_float(member.weight), to_float(max(0, group.weight))) if is_member and member else (0.0, 0.0),
        )
        if reported != previous:
            self._reported[connection] = reported
            channel = Channel.for_compensation(incarnation, self._incarnation)
            report = CheckpointReport(
                tuple(_select_cursors(each.checkpoint, incarnation) for each in entries),
                reported.confirmed_sequence,
                reported.untracked_sequence,
                reported.witnesses,
                derive_sealing_key(inbox.key, channel.cursor_key),
                self._writer.sequence,
                *reported.weights,
            )
            self._connections.send(connection, report, resets_idle_time=False)

    def _is_confirmed(self, entry: _Entry) -> bool:
        return entry.checkpoint.sequence <= self._confirmed_sequence

    def _take_checkpoint(self) -> None:
        ledger, incarnation = self._state.ledger, self._incarnation
        credited = ledger.inboxes[incarnation].cursors
        cursors = {
            key: ChannelCursors(
                ledger.committed_counts.get(key, 0),
                credited.get(key, 0),
                {
                    index: number
                    for index in self._masked_stripes
                    if (number := credited.get(Channel.for_upload(key, incarnation, index).cursor_key))
                },
            )
            for key in (*self._members, *self._neighbors)
        }
        base_sequence = self._entries[0].checkpoint.sequence if self._entries else self._writer.sequence
        checkpoint = SumCheckpoint(self._writer.sequence, base_sequence, cursors, tuple(self._members))
        self._entries.append(_Entry(checkpoint, self._clock.now))
        self._changed_at = math.inf

    def _announce_checkpoints(self) -> None:
        for entry in self._entries:
            if entry.announced_at == math.inf:
                checkpoint = entry.checkpoint
                if self._is_waiting(checkpoint, checkpoint.cursors.keys() - checkpoint.voters, entry.taken_at):
                    return
                entry.announced_at = self._clock.now
                self._queue_reports()

    def _confirm_checkpoints(self) -> None:
        cutoff = self._clock.now - _MIN_CONFIRMATION_DELAY_ROUNDS * self._clock.period_s
        for index, entry in reversed(list(enumerate(self._entries))[1:]):
            checkpoint = entry.checkpoint
            if entry.announced_at <= cutoff and not self._is_waiting(checkpoint, checkpoint.voters, entry.announced_at):
                self._confirmed_sequence = checkpoint.sequence
                self._queue_reports()
                del self._entries[:index]
                self._neighbors = {key: each for key, each in self._neighbors.items() if each[1] >= entry.taken_at}
                break
        self._reported = {
            key: each for key, each in self._reported.items() if self._connections.get(key.connection_id) is key
        }

    def _queue_reports(self) -> None:
        if self._group.owned_stripes or self._neighbors:
            self._due |= self._members | {key: contact for key, (contact, _) in self._neighbors.items()}

    def _is_waiting(self, checkpoint: SumCheckpoint, incarnations: Iterable[int], since: float) -> bool:
        """Return whether the wait that began at `since` goes on, since a share for one of `incarnations` is open."""
        channels = (Channel(self._incarnation, each) for each in incarnations)
        return self._clock.now - since < _MAX_ACKNOWLEDGMENT_WAIT_ROUNDS * self._clock.period_s and any(
            (outbox := self._state.outboxes.get(channel)) is not None
            and outbox.first_number <= checkpoint.cursors[channel.receiver].committed_number
            and self._transfers.is_delivering_on(channel)
            for channel in channels
        )

    def _list_witnesses(self) -> tuple[Contact, ...]:
        """Return the first connected members in `rank_witnesses` that take part in recovery."""
        connections = filter(None, map(self._connections.get_by_contact, rank_witnesses(self._group.configuration)))
        return tuple(each.contact for each in connections if Feature.SUM_RECOVERY in each.features)[:MAX_WITNESS_COUNT]


def rank_witnesses(configuration: GroupConfiguration) -> list[Contact]:
    """Return the members of `configuration` in the order in which all neighbors choose a collector of their flows."""
    members = sorted(
        configuration.members, key=lambda each: (-each.connectivity, -each.capability, each.contact.peer_id)
    )
    return [each.contact for each in members]


def _select_cursors(checkpoint: SumCheckpoint, incarnation: int) -> SumCheckpoint:
    """Return the copy of `checkpoint` for the neighbor `incarnation`."""
    omitted = set(checkpoint.voters) - {incarnation}
    return replace(checkpoint, cursors={key: each for key, each in checkpoint.cursors.items() if key not in omitted})
