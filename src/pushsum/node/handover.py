"""`suspend` and `leave`. Both publish the peer's updates, and then pass on its stripes and its weight.

`suspend` keeps the rounding remainders on the disk, and passes any open channel to a successor (`channel_handover.py`).
`leave` passes on its remainders and all its records. Neither waits for a peer that has failed.

A throttled peer suspends in the same way, and is then dormant: it stays open, and resumes once the throttle ends.
"""

import enum
from collections.abc import Iterable
from dataclasses import replace
from itertools import islice

from pushsum.ledger.handover_records import HandoverRecords, encode_handover_records
from pushsum.ledger.ledger import MODEL_MASS_NAME, Incarnation, Liability, find_first_offline_start
from pushsum.ledger.records import Left, PendingCommitted
from pushsum.ledger.shares import Contact
from pushsum.ledger.transitions import ARCHIVED_INCARNATION_COUNT
from pushsum.mixing.interface import Mixer, Withdrawal
from pushsum.mixing.precision import Precision
from pushsum.mixing.provisional_weight import hand_over_mass, has_provisional_updates
from pushsum.node.channel_handover import ChannelHandover, detach_outboxes
from pushsum.node.life_cycle import CLOSING_STATES, LEAVE_STATES, TRANSITIONS, Event, State
from pushsum.overlay.context import Component, PeerContext
from pushsum.overlay.membership import Membership
from pushsum.settings import SwarmSettings
from pushsum.transfer.expected_senders import ExpectedSenders
from pushsum.transfer.handover_batches import pack_liability, split_inboxes, split_observations
from pushsum.transfer.transfers import Transfers
from pushsum.wire.messages import DepartureNotice

# Each batch of join records goes to a random member. With one successor for all of them, they would collect on ever
# fewer peers (journal/resource-bounds.md).
JOIN_BATCH_SIZE = 4096
_UNACKNOWLEDGED_BLOCKER = "no reachable peer has acknowledged its last shares"


class Throttle(enum.Enum):
    """What a peer's budget requires of it."""

    NONE = enum.auto()
    HAND_OVER = enum.auto()
    # The peer becomes dormant at once with whatever it holds, like a device that sleeps.
    DISCONNECT = enum.auto()


class HandoverEvent(enum.Enum):
    WITHDRAWN = enum.auto()
    FINISHED = enum.auto()
    # The peer must mix again, and then repeat the handover.
    MIXER_NEEDED = enum.auto()
    INCARNATION_NEEDED = enum.auto()


class Handover(Component):
    def __init__(
        self,
        context: PeerContext,
        membership: Membership,
        transfers: Transfers,
        senders: ExpectedSenders,
        settings: SwarmSettings,
    ) -> None:
        super().__init__(context)
        self._membership = membership
        self._transfers = transfers
        self._senders = senders
        self.settings = settings
        self.channels = ChannelHandover(context, membership, transfers, senders)
        # The updates that an earlier run sent, or that any incarnation of this run has seen published.
        self._settled_update_count = 0 if self._has_unsent_mass() else self._state.receipts.count
        # Whether the pending mass was waiting for missing weight at the withdrawal, and so stays on the disk.
        self._keeps_pending_mass = False
        # Whether a handover has finished, and the peer has not mixed since.
        self._is_finished = False
        self._withdrawal = Withdrawal(())
        self.deadline = self._clock.now
        # Why the handover has not finished.
        self.blocker = "the peer is frozen after a restart"

    def advance(self, life_state: State, mixer: Mixer | None) -> HandoverEvent | None:
        """Take the step that `life_state` calls for. The caller applies any event that it returns, and calls again."""
        update_count, is_permanent = self._state.receipts.count, life_state in LEAVE_STATES
        if mixer is not None and self._settled_update_count < update_count:
            self._settled_update_count = max(self._settled_update_count, mixer.settled_update_index)
        self._is_finished &= mixer is None
        if life_state in CLOSING_STATES and not is_permanent:
            return self._advance_suspension()
        if life_state in CLOSING_STATES:
            return None if self._transfers.is_delivering else self._advance_closing()
        if life_state in TRANSITIONS[Event.FINISHED] and self._has_nothing_to_hand_over(mixer):
            return HandoverEvent.FINISHED
        if mixer is None or life_state not in TRANSITIONS[Event.WITHDRAWN]:
            return None
        blocker = mixer.drain(has_unsettled_updates=self._settled_update_count < update_count, deadline=self.deadline)
        if blocker is not None:
            self.blocker = blocker
            return None
        self.blocker = _UNACKNOWLEDGED_BLOCKER
        self._keeps_pending_mass = mixer.has_group and mixer.get_status().is_waiting_for_weight
        self._withdrawal = mixer.withdraw(is_permanent=is_permanent)
        self.channels.start(self._withdrawal.successors, is_permanent=is_permanent)
        return HandoverEvent.WITHDRAWN

    def save_departure(self, *, is_permanent: bool) -> DepartureNotice:
        """Write the handover's last record, and return the notice to send to all partners."""
        self._writer.write(Left() if is_permanent else self._clock.build_record(), sync=True)
        successor = self._withdrawal.successors[-1] if is_permanent else None
        peer_ids = self._senders.list_open_receivers() | (set() if is_permanent else self._senders.list_doubt_holders())
        receiver_ids = filter(self._connections.get_by_peer_id, peer_ids)
        return DepartureNotice(successor, self._writer.sequence, tuple(sorted(receiver_ids)))

    def _has_nothing_to_hand_over(self, mixer: Mixer | None) -> bool:
        is_settled = self._settled_update_count == self._state.receipts.count
        if self._membership.is_alone or (self._is_finished and is_settled):
            return True
        if self._state.holding.weight or self._connections or (mixer is not None and mixer.has_group):
            return False
        return is_settled and not (
            self.channels.has_open_channels(self.settings.departure_timeout_s) or self._has_unsent_mass()
        )

    def _has_unsent_mass(self, stripe_indexes: Iterable[int] | None = None) -> bool:
        """Return whether `stripe_indexes`, by default all, have more mass outside the estimate than remainders."""
        indexes = range(self._state.stripe_count) if stripe_indexes is None else stripe_indexes
        return Precision(self._state, self.settings).has_unsent_mass(indexes)

    def _advance_suspension(self) -> HandoverEvent | None:
        """Take the next step after the withdrawal of a peer that keeps its disk."""
        holding, ledger, timeout_s = self._state.holding, self._state.ledger, self.settings.departure_timeout_s
        if not self._transfers.is_delivering:
            late_stripes = () if self._keeps_pending_mass else holding.changed_stripes | holding.sums.keys()
            if holding.weight or (late_stripes and self._has_unsent_mass(late_stripes)):
                # Weight or mass has arrived late. A new incarnation would write all of the peer's mass to disk.
                return HandoverEvent.MIXER_NEEDED
            if ledger.head.incarnation not in ledger.inboxes and self.channels.has_open_channels(timeout_s):
                # The successor has failed. A share to another could follow one that is in the records for the first.
                return HandoverEvent.INCARNATION_NEEDED
        self._is_finished = self.channels.advance(timeout_s)
        return HandoverEvent.FINISHED if self._is_finished else None

    def _advance_closing(self) -> HandoverEvent | None:
        """Take the next step after a leaver's withdrawal. Every share must be acknowledged or in doubt."""
        state = self._state
        has_open_shares = any(outbox.count_open_shares() for outbox in state.outboxes.values())
        if state.holding.weight or (has_open_shares and not state.ledger.inboxes):
            # Weight has arrived late, or the successor has failed.
            return HandoverEvent.INCARNATION_NEEDED
        if state.ledger.inboxes and has_provisional_updates(state):
            self.blocker = "no reachable peer of release 0.4 or later has taken its provisional mass"
            self.channels.pass_provisional_mass()
            return None
        if state.ledger.inboxes:
            self.blocker = _UNACKNOWLEDGED_BLOCKER
            self._commit_records(self._withdrawal.successors[-1])
            self._clock.schedule(self._clock.now)
            return None
        return HandoverEvent.FINISHED

    def _commit_records(self, successor: Contact) -> None:
        state, ledger = self._state, self._state.ledger
        channels = [each for each in state.outboxes if each != (ledger.head.incarnation, successor.incarnation)]
        self._senders.record_delegation()
        handovers = detach_outboxes(self._context, [each for each in channels if not each.is_upload], successor)
        accepts_partial = self.channels.accepts_partial_liability(successor)
        liabilities = {key: each for key, each in ledger.liabilities.items() if accepts_partial or not each.is_partial}
        if any(entry.resumed for entry in ledger.chain):
            liabilities[ledger.head.incarnation] = self._build_liability()
        load_blob = self._writer.archive.load_blob
        handovers += [pack_liability(state, key, liability, load_blob) for key, liability in liabilities.items()]
        handovers += split_observations(state)
        # The inboxes follow all evidence of forks, which decides between two copies of one.
        handovers += split_inboxes(state, ledger.inboxes, load_blob)
        # A masked upload is refunded through its sender's inbox.
        handovers += detach_outboxes(self._context, [each for each in channels if each.is_upload], successor)
        joins = iter((ledger.joins | {ledger.peer_id: ledger.joined_weight}).items())
        handovers.append(HandoverRecords(joins=dict(islice(joins, JOIN_BATCH_SIZE))))
        hand_over_mass(self._writer, self._transfers, successor)
        self._transfers.write_commits(PendingCommitted(successor, self._withdrawal.pending_scale), [successor])
        for handover in handovers:
            self._transfers.commit(successor, encode_handover_records(handover))
        while batch := dict(islice(joins, JOIN_BATCH_SIZE)):
            self._transfers.commit(
                self._rng.choice(self._withdrawal.successors), encode_handover_records(HandoverRecords(joins=batch))
            )

    def _build_liability(self) -> Liability:
        """Return the own chain, in which only recent or offline starts that are unconfirmed keep their private mass."""
        chain = self._state.ledger.chain
        min_depth = min(len(chain) - ARCHIVED_INCARNATION_COUNT - 1, find_first_offline_start(chain[:-1]))
        return Liability(
            [
                self._drop_private_mass(each) if each.is_confirmed or depth < min_depth else each
                for depth, each in enumerate(chain)
            ]
        )

    def _drop_private_mass(self, entry: Incarnation) -> Incarnation:
        """Return `entry` without the resumed mass that can have this peer's updates.

        It stays liable for its weight at the estimate that it resumed, for the shares of other peers, and for its
        sums, of which a restarted owner returns a part to each member anyway.
        """
        own_incarnations, resumed = {each.incarnation for each in self._state.ledger.chain}, []
        for mass in entry.resumed:
            is_foreign_share = mass.share_id is not None and mass.share_id[0].sender not in own_incarnations
            if is_foreign_share or (mass.weight and mass.blob_name in (None, MODEL_MASS_NAME)):
                resumed.append(mass)
            elif mass.weight and mass.blob_name:
                # `PeerState.list_blocks` starts with the estimate.
                blocks = self._writer.load_blocks(mass.blob_name, mass.weight)
                sums = blocks[slice(*entry.sum_block_range)] if mass is entry.resumed[0] else ()
                blob_name = self._writer.save_blocks(blocks[: self._state.stripe_count] + sums)
                resumed.append(replace(mass, blob_name=blob_name))
        return replace(entry, resumed=resumed)
