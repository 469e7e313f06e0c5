"""Masked uploads of one stripe: `mixing/owner/masked_batches.py` and `transfer/upload_settlement.py`.

Each member has one update, which it uploads again after every refund. Any owner may invite any two or more members at
any time, which covers every change of owner and every stale offer. An upload stays in the network until its connection
is closed, so it can arrive at any time, repeatedly or never. So can each answer about its outcome. Every record is
synced before the next message, so a member's crash is a closed connection, and an owner's also drops its batch.
"""

import enum
import functools
import itertools
from typing import NamedTuple

import numpy as np


class Defect(enum.Enum):
    ABORT_WITHOUT_CLOSING = enum.auto()
    REFUSE_COMPLETE_BATCH = enum.auto()
    SEND_UPLOAD_AGAIN = enum.auto()
    REFUSE_WHILE_OPEN = enum.auto()
    REFUND_ON_TIMEOUT = enum.auto()
    TRUST_COPY = enum.auto()


class Member(NamedTuple):
    # How many times its update is in its pending mass.
    pending_count: int = 1
    # Batch ids, which stand in for the numbers of the uploads.
    outbox: frozenset = frozenset()
    refunded: frozenset = frozenset()


class Batch(NamedTuple):
    owner: int
    roster: frozenset
    is_open: bool = True
    is_summed: bool = False
    # The members that have sent their upload, whose upload the owner has read, and whose connection has ended.
    sent: frozenset = frozenset()
    read: frozenset = frozenset()
    closed: frozenset = frozenset()
    # Whether the owner has ever answered that it refuses these uploads.
    is_refused: bool = False


class State(NamedTuple):
    members: tuple
    batches: tuple = ()


def replace_item(items, index, **changes):
    return (*items[:index], items[index]._replace(**changes), *items[index + 1 :])


@functools.cache
def find_revealed_members(rosters, member_count):
    sums = np.array([[index in roster for index in range(member_count)] for roster in rosters], float)
    ranks = [np.linalg.matrix_rank(np.vstack([sums, unit])) for unit in np.eye(member_count)]
    return [index for index, rank in enumerate(ranks) if rank == np.linalg.matrix_rank(sums)]


class MaskingModel:
    """With `has_copies`, an old copy of an owner's disk may refuse any upload. With `loses_sums`, an owner may crash
    between reading a batch's last upload and syncing the sum."""

    def __init__(self, member_count, owner_count, batch_count, defect=None, *, has_copies=False, loses_sums=False):
        self.initial_state = State((Member(),) * member_count)
        self._rosters = [
            frozenset(roster)
            for size in range(2, member_count + 1)
            for roster in itertools.combinations(range(member_count), size)
        ]
        self._owner_count, self._batch_count, self._defect = owner_count, batch_count, defect
        self._has_copies, self._loses_sums = has_copies, loses_sums

    def list_transitions(self, state):
        for owner, roster in itertools.product(range(self._owner_count), self._rosters):
            is_busy = any(each.is_open and each.owner == owner and each.roster & roster for each in state.batches)
            # Members and owners are symmetric, so the first batch needs only one choice of each size.
            is_canonical = state.batches or (owner == 0 and max(roster) < len(roster))
            if len(state.batches) < self._batch_count and is_canonical and not is_busy:
                yield (
                    f"owner {owner} invites {set(roster)}",
                    State(state.members, (*state.batches, Batch(owner, roster))),
                )
        for batch_id, batch in enumerate(state.batches):
            for label, changes in self._list_owner_steps(batch):
                yield (
                    f"batch {batch_id}: {label}",
                    State(state.members, replace_item(state.batches, batch_id, **changes)),
                )
            for index in sorted(batch.roster):
                for label, successor in self._list_member_steps(state, batch_id, index):
                    yield f"batch {batch_id}: member {index} {label}", successor

    def format_state(self, state):
        return repr(state).replace("frozenset", "")

    def check_conservation(self, state):
        """Each update is pending, summed or in flight exactly once, counting the reversals that are still possible."""
        for index, member in enumerate(state.members):
            count = member.pending_count + sum(each.is_summed and index in each.roster for each in state.batches)
            count += sum(1 - state.batches[key].is_summed - (key in member.refunded) for key in member.outbox)
            if count != 1:
                return f"Conservation: the update of member {index} counts {count} times"
        return None

    def check_completion(self, state):
        """Once the open batches are aborted and every owner has answered, no upload is in doubt."""
        state = state._replace(batches=tuple(each._replace(is_open=False) for each in state.batches))
        for index, member in enumerate(state.members):
            for batch_id in member.outbox:
                state = self._settle(state, batch_id, index, state.batches[batch_id].is_summed, is_final=True)
        return self.check_conservation(state)

    def check_privacy(self, state):
        """No linear combination of the complete batches that one owner has read is a single update."""
        for owner in range(self._owner_count):
            rosters = [each.roster for each in state.batches if each.owner == owner and each.read == each.roster]
            if len(rosters) > 1 and (indexes := find_revealed_members(tuple(rosters), len(state.members))):
                return f"Privacy: owner {owner} can compute the updates of the members {indexes}"
        return None

    def _list_owner_steps(self, batch):
        defect, refusal = self._defect, {"is_open": False, "is_refused": True}
        for index in sorted(batch.sent - batch.read - (set() if defect is Defect.SEND_UPLOAD_AGAIN else batch.closed)):
            read = batch.read | {index}
            if not (batch.is_open and read == batch.roster):
                yield f"read {index}", {"read": read}
                continue
            yield f"read {index} and sum", {"read": read, "is_open": False, "is_summed": True}
            if self._loses_sums or defect is Defect.REFUSE_COMPLETE_BATCH:
                yield f"read {index} and save nothing", {"read": read, **refusal}
        if not batch.is_open:
            return
        # This also covers a member's decline or crash.
        for index in sorted(batch.roster - batch.read):
            closed = frozenset() if defect is Defect.ABORT_WITHOUT_CLOSING else frozenset({index})
            yield f"abort without {index}", {"closed": closed, **refusal}
        yield "the owner restarts", {"closed": batch.roster, **refusal}
        if defect is Defect.REFUSE_WHILE_OPEN:
            yield "refuse", {"is_refused": True}

    def _list_member_steps(self, state, batch_id, index):
        member, batch = state.members[index], state.batches[batch_id]
        is_in_doubt = any(state.batches[key].owner == batch.owner for key in member.outbox)
        if member.pending_count > 0 and not is_in_doubt and index not in batch.sent:
            members = replace_item(state.members, index, pending_count=0, outbox=member.outbox | {batch_id})
            yield "commits and sends", State(members, replace_item(state.batches, batch_id, sent=batch.sent | {index}))
        if batch_id not in member.outbox:
            return
        if batch.is_summed:
            yield "learns of the sum", self._settle(state, batch_id, index, True, is_final=True)
        if batch.is_refused or self._defect is Defect.REFUND_ON_TIMEOUT:
            yield "is refused", self._settle(state, batch_id, index, False, is_final=True)
        if self._has_copies:
            is_final = self._defect is Defect.TRUST_COPY
            yield "is refused by a copy", self._settle(state, batch_id, index, False, is_final=is_final)

    def _settle(self, state, batch_id, index, is_summed, *, is_final):
        member = state.members[index]
        members = replace_item(
            state.members,
            index,
            pending_count=member.pending_count + (not is_summed) - (batch_id in member.refunded),
            outbox=member.outbox - {batch_id} if is_final else member.outbox,
            refunded=member.refunded - {batch_id} if is_final else member.refunded | {batch_id},
        )
        return state._replace(members=members)
