"""Whole-group batches of one stripe. The protocol is not built: see journal/whole-group-batches.md.

The owner requests a header, a pilot, a body and perhaps a retry from every member. It knows its own input, so it is
not among the members here. A request can arrive at any time or never, also after an abort. The owner may abort at any
time, which covers lost messages and its crash, and yet it is assumed to read every message that was ever sent.
"""

import enum
import functools
from typing import NamedTuple

import numpy as np

from tests.model.masking_model import replace_item

HEADER, PILOT, BODY, RETRY = range(4)
PHASE_NAMES = "header", "pilot", "body", "retry"


class Defect(enum.Enum):
    OWNER_SHRINKS_BATCH = enum.auto()
    SEND_ZEROS_IN_DOUBT = enum.auto()
    REUSE_MASKS_IN_RETRY = enum.auto()
    REUSE_BATCH_ID = enum.auto()
    ROUND_AGAIN_IN_RETRY = enum.auto()
    IGNORE_CONFIGURATION = enum.auto()
    SEND_BEFORE_SYNC = enum.auto()
    REFUND_ON_TIMEOUT = enum.auto()
    REFUSE_BEFORE_RETRY = enum.auto()
    ANNOUNCE_BEFORE_SYNC = enum.auto()


class Member(NamedTuple):
    # Update ids.
    pending: tuple
    # The batch id and the update ids of the upload that is in doubt.
    outbox: tuple | None = None
    # 1 once it knows that the coordinator has removed the last member.
    epoch: int = 0


class Message(NamedTuple):
    sender: int
    phase: int
    # The roster from which the sender derived its masks.
    ring: tuple
    # None if the owner can tell that the message has none of the sender's mass.
    updates: tuple | None


class Batch(NamedTuple):
    roster: tuple
    epoch: int
    phase: int = HEADER
    status: str = "open"
    messages: frozenset = frozenset()

    def list_messages(self, phase):
        return [each for each in self.messages if each.phase == phase]


class State(NamedTuple):
    members: tuple
    update_count: int
    batches: tuple = ()
    epoch: int = 0


@functools.cache
def find_isolated_members(observations, member_count):
    """Return the members whose input is a linear combination of `observations`: (sender, ring, nonce, has_input).

    A member has one unknown for all phases and batches. That is the worst case, in which a refund is sent unchanged.
    """
    columns = {index: index for index in range(member_count)}
    matrix = np.zeros((len(observations), member_count + 2 * len(observations)))
    for row, (sender, ring, nonce, has_input) in zip(matrix, observations, strict=True):
        position = ring.index(sender)
        row[sender] = has_input
        row[columns.setdefault((nonce, sender, ring[(position + 1) % len(ring)]), len(columns))] += 1
        row[columns.setdefault((nonce, ring[position - 1], sender), len(columns))] -= 1
    projection = np.linalg.pinv(matrix, 1e-9) @ matrix
    return [index for index in range(member_count) if projection[index, index] > 1 - 1e-6]


class GroupBatchModel:
    """Each member starts with one update, and member 0 saves another at any time. With `may_shrink`, the coordinator
    may remove the last member, and the owner and each member learn that at any later time."""

    def __init__(self, member_count, batch_count, defect=None, *, may_shrink=False):
        self.initial_state = State(tuple(Member((index,)) for index in range(member_count)), member_count)
        self._rosters = tuple(range(member_count)), tuple(range(member_count - 1))
        self._batch_count, self._defect, self._may_shrink = batch_count, defect, may_shrink

    def list_transitions(self, state):
        if state.update_count == len(state.members):
            members = replace_item(state.members, 0, pending=(*state.members[0].pending, state.update_count))
            yield "member 0 saves an update", state._replace(members=members, update_count=state.update_count + 1)
        if self._may_shrink and not state.epoch:
            yield "the coordinator removes the last member", state._replace(epoch=1)
        for label, batches in self._list_owner_steps(state):
            yield f"the owner {label}", state._replace(batches=batches)
        for index, member in enumerate(state.members):
            for label, changes in self._list_local_steps(state, member):
                yield f"member {index} {label}", state._replace(members=replace_item(state.members, index, **changes))
            for batch_id, batch in enumerate(state.batches):
                if successor := self._answer_request(state, batch_id, index):
                    yield f"member {index} sends its {PHASE_NAMES[batch.phase]} of batch {batch_id}", successor

    def format_state(self, state):
        return repr(state)

    def check_conservation(self, state):
        """The masks of each sum cancel, and each update is pending, refundable or summed exactly once."""
        updates = [update for member in state.members for update in member.pending]
        for batch_id, committed in filter(None, (member.outbox for member in state.members)):
            updates += () if state.batches[batch_id].status == "summed" else committed
        for batch in state.batches:
            for message in batch.list_messages(batch.phase) if batch.status == "summed" else ():
                if message.ring != batch.roster:
                    return f"Conservation: the masks of member {message.sender} do not cancel"
                updates += message.updates or ()
        if len(updates) > len(set(updates)):
            return f"Exactly once: the update ids are {sorted(updates)}"
        return f"Conservation: the update ids are {sorted(updates)}" if len(updates) < state.update_count else None

    def check_privacy(self, state):
        """No mask is used twice, and no linear combination of all messages is one member's input."""
        observations = {}
        for batch_id, batch in enumerate(state.batches):
            for sender, phase, ring, updates in batch.messages:
                nonce = (
                    0 if self._defect is Defect.REUSE_BATCH_ID else batch_id,
                    min(phase, BODY) if self._defect is Defect.REUSE_MASKS_IN_RETRY else phase,
                )
                if (sender, nonce) in observations:
                    return f"Mask reuse: two messages of member {sender} have the nonce {nonce}"
                observations[sender, nonce] = sender, ring, nonce, updates is not None
        if observations and (indexes := find_isolated_members(frozenset(observations.values()), len(state.members))):
            return f"Privacy: the owner can compute the inputs of the members {indexes}"
        return None

    def _list_owner_steps(self, state):
        batches, last_id = state.batches, len(state.batches) - 1
        if batches and (batch := batches[-1]).status == "open":
            yield "aborts or crashes", replace_item(batches, last_id, status="aborted")
            if len(batch.list_messages(batch.phase)) == len(batch.roster):
                if batch.phase < RETRY:
                    yield "starts the next phase", replace_item(batches, last_id, phase=batch.phase + 1)
                if batch.phase >= BODY:
                    yield "syncs the sum", replace_item(batches, last_id, status="summed")
        elif len(batches) < self._batch_count:
            for epoch in range(state.epoch + 1):
                yield f"opens a batch in epoch {epoch}", (*batches, Batch(self._rosters[epoch], epoch))
            if batches and self._defect is Defect.OWNER_SHRINKS_BATCH:
                yield "opens a batch without the last member", (*batches, Batch(self._rosters[1], 0))

    def _list_local_steps(self, state, member):
        if member.epoch < state.epoch:
            yield "learns the configuration", {"epoch": state.epoch}
        if member.outbox is None:
            return
        batch, defect = state.batches[member.outbox[0]], self._defect
        refund = {"outbox": None, "pending": tuple(sorted(member.pending + member.outbox[1]))}
        is_complete = len(batch.list_messages(BODY)) == len(batch.roster)
        if batch.status == "summed" or (defect is Defect.ANNOUNCE_BEFORE_SYNC and is_complete):
            yield "learns of the sum", {"outbox": None}
        if batch.status == "aborted" or (defect is Defect.REFUSE_BEFORE_RETRY and batch.phase == RETRY):
            yield "is refused", refund
        if defect is Defect.REFUND_ON_TIMEOUT:
            yield "times out", refund
        # With a synced outbox, a crash changes no state: the member only stops answering.
        if defect is Defect.SEND_BEFORE_SYNC:
            yield "crashes and loses its commit", refund

    def _answer_request(self, state, batch_id, index):
        member, batch, defect = state.members[index], state.batches[batch_id], self._defect
        ring = self._rosters[member.epoch] if defect is Defect.IGNORE_CONFIGURATION else batch.roster
        has_answered = any(each.sender == index for each in batch.list_messages(batch.phase))
        agrees = index in ring and (member.epoch == batch.epoch or defect is Defect.IGNORE_CONFIGURATION)
        if index not in batch.roster or has_answered or not agrees:
            return None
        members, updates = state.members, ()
        if batch.phase > PILOT and member.outbox and member.outbox[0] == batch_id:
            is_rounded_again = batch.phase == RETRY and defect is Defect.ROUND_AGAIN_IN_RETRY
            updates = member.outbox[1] + (member.pending if is_rounded_again else ())
        elif member.outbox and defect is Defect.SEND_ZEROS_IN_DOUBT:
            updates = None
        elif member.outbox or batch.phase > PILOT:
            return None
        elif batch.phase == PILOT:
            updates = member.pending
            members = replace_item(members, index, pending=(), outbox=(batch_id, updates))
        messages = batch.messages | {Message(index, batch.phase, ring, updates)}
        return state._replace(members=members, batches=replace_item(state.batches, batch_id, messages=messages))
