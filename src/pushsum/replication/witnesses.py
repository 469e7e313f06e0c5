"""Decides when a restarted peer may use the accounts of its earlier runs.

The restore of a whole file system looks like a crash. Extending an account that has grown since would fork it, so a
peer first catches up with witnesses: members that it knew at its start. They may have been restored too.

| The peer has caught up with | It is | And uses |
|---|---|---|
| a confirmed witness, most of the weight, or any witness after 360 rounds of one run | confirmed | all accounts |
| an overdue witness, or any witness 360 rounds after the first, in whichever run | overdue | all accounts |
| any witness, after an earlier run that has done so | neither | the accounts that are younger than that run |

Only a confirmation ends the saved `WitnessWait`. In a swarm that never has most of its weight online, peers thus stay
overdue, and each run absorbs the accounts of the earlier ones.
"""

import math
from collections.abc import Sequence

import numpy as np

from pushsum.accounts.joins import JoinId, select_members, sum_weight_units
from pushsum.accounts.records import ForkPointsKept, WitnessWaitChanged
from pushsum.accounts.state import WitnessWait
from pushsum.replication.replica import Replica
from pushsum.roster.context import Context
from pushsum.roster.neighbors import Neighbors
from pushsum.wire.messages.reports import Profile

# Most of a large fleet is never online at once, and each account that waits costs every peer a stripe.
_MAX_WAIT_ROUNDS = 360
# A peer that has joined since the backup, and has kept running, dials its lost partners once a round.
_MIN_WAIT_ROUNDS = 1.5
# Resumed entries share a tentative sum only if their doubts end in the same round, which is a multiple of this.
_DOUBT_STEP_ROUNDS = 120


def compute_doubt_end_round(swarm_round: int) -> int:
    """Return the round until which an entry is in doubt, if an unconfirmed peer resumes it in `swarm_round`."""
    return (swarm_round + _MAX_WAIT_ROUNDS) // _DOUBT_STEP_ROUNDS * _DOUBT_STEP_ROUNDS


class Witnesses:
    def __init__(
        self, context: Context, neighbors: Neighbors, replicas: Sequence[Replica], *, is_confirmed: bool
    ) -> None:
        """The disk `is_confirmed` if an earlier engine of this process has found that."""
        for replica in replicas if is_confirmed else ():
            replica.unconfirmed_heights = {}
        self._context = context
        self._neighbors = neighbors
        self._replicas = replicas
        state, members = context.state, select_members(context.state.joins)
        # It is emptied once the peer is confirmed.
        self._known_ids = members.ids[members.ids != state.join_id]
        own_join = members.get(state.join_id)
        # What the witnesses of this run lack of most of the weight.
        self._missing_units = sum_weight_units(members) // 2 + 1 - (own_join.weight_units if own_join else 0)
        self._seen_ids: set[JoinId] = set()
        self._first_witness_at = math.inf
        self._earlier_wait = state.witness_wait
        # The swarm round that becomes the replicas' `witnessed_round` at the time beside it.
        self._noted: tuple[int, float] = 0, -math.inf
        self.is_confirmed = not any(each.unconfirmed_heights for each in replicas)
        self.is_overdue = False

    @property
    def is_release_pending(self) -> bool:
        """Whether this peer owns an account that it will use once it has caught up."""
        peer_id = self._context.state.peer_id
        return any(
            each.is_release_pending and each.unconfirmed_heights.keys() & each.accounts.list_owned_ids(peer_id)
            for each in self._replicas
        )

    def advance(self, *, is_alone: bool, is_leaving: bool) -> None:
        """A peer that `is_leaving` has no later run, so it waits for a confirmation that only needs time."""
        self._advance_witnessed_round()
        if not self.is_confirmed:
            self._advance_wait(is_alone=is_alone, is_leaving=is_leaving)
        if self.is_confirmed:
            self._known_ids = np.empty(0, np.uint64)
            if self._context.state.witness_wait is not None:
                self._context.write(WitnessWaitChanged(None), False)

    def _advance_wait(self, *, is_alone: bool, is_leaving: bool) -> None:
        clock, profiles = self._context.clock, self._record_witnesses()
        max_wait_s = _MAX_WAIT_ROUNDS * clock.period_s
        has_waited = bool(profiles) and clock.is_due(self._context.started_at + _MIN_WAIT_ROUNDS * clock.period_s)
        if (
            is_alone
            or any(each.is_confirmed for each in profiles)
            or (has_waited and self._missing_units <= 0)
            or clock.now >= self._first_witness_at + max_wait_s
        ):
            self._release_accounts()
            for replica in self._replicas:
                replica.is_overdue = False
            self.is_confirmed = not any(each.unconfirmed_heights for each in self._replicas)
            return
        if profiles and self._context.state.witness_wait is None:
            account_ids = (key for each in self._replicas for key in each.unconfirmed_heights)
            self._context.write(WitnessWaitChanged(WitnessWait(clock.local_time, max(account_ids, default=0))), False)
        wait = self._earlier_wait
        self.is_overdue |= any(each.is_overdue for each in profiles)
        self.is_overdue |= wait is not None and clock.local_time >= wait.started_at + max_wait_s
        is_release_pending = bool(profiles) and (self.is_overdue or (is_leaving and self._missing_units <= 0))
        if has_waited and (is_release_pending or wait is not None):
            self._release_accounts(0 if is_release_pending or wait is None else wait.last_account_id)
        for replica in self._replicas:
            replica.is_release_pending = is_release_pending and bool(replica.unconfirmed_heights)
            replica.is_overdue = self.is_overdue and self._missing_units > 0

    def _record_witnesses(self) -> list[Profile]:
        """Return the profiles of the connected witnesses."""
        joins, profiles = self._context.state.joins, []
        for neighbor in self._neighbors.list_reporting():
            join_id = joins.find_join_id(neighbor.contact.peer_id)
            if join_id is None or neighbor.report is None or not self._is_known(join_id):
                continue
            profiles.append(neighbor.report.profile)
            if join_id not in self._seen_ids:
                self._seen_ids.add(join_id)
                self._missing_units -= joins[join_id].weight_units
                self._first_witness_at = min(self._first_witness_at, self._context.clock.now)
        return profiles

    def _is_known(self, join_id: JoinId) -> bool:
        index = self._known_ids.searchsorted(np.uint64(join_id))
        return bool(index < len(self._known_ids) and int(self._known_ids[index]) == join_id)

    def _release_accounts(self, last_kept_id: int = 0) -> None:
        """Let each replica that has caught up use its accounts with an id above `last_kept_id`."""
        for index, replica in enumerate(self._replicas):
            if replica.is_catching_up or not (heights := replica.unconfirmed_heights):
                continue
            owned_ids = replica.accounts.list_owned_ids(self._context.state.peer_id)
            is_used = any(key in heights and key > last_kept_id for key in owned_ids)
            if is_used and len(self._seen_ids) < len(self._known_ids):
                self._context.write(ForkPointsKept(index), False)
            replica.unconfirmed_heights = {key: each for key, each in heights.items() if key <= last_kept_id}
            replica.is_release_pending = False

    def _advance_witnessed_round(self) -> None:
        """The swarm time jumps when a partition heals, which is before the blocks of the other side arrive."""
        clock, (swarm_round, due_at) = self._context.clock, self._noted
        if clock.now >= due_at:
            self._noted = clock.swarm_round, clock.now + _MIN_WAIT_ROUNDS * clock.period_s
            for replica in self._replicas:
                if not replica.is_catching_up:
                    replica.witnessed_round = swarm_round
