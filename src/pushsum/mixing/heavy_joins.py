"""Keeps the rebase of a far heavier joiner from rounding away the mass of the swarm.

A rebase leaves the pending mass `weight * (old - new)`, whose float64 rounding error grows with `weight * new`. If the
joiner has far more weight than its group, and the group far larger values, that error can exceed the mass of both. The
coordinator therefore compares the two estimates before it admits such a peer, and in that case takes the joiner's.
"""

import numpy as np

from pushsum.base import tuning
from pushsum.base.limits import BoundedDict
from pushsum.ledger.records import StripeRebased
from pushsum.mixing.freshness import decode_estimate
from pushsum.overlay.connections import Connection
from pushsum.overlay.context import Component, PeerContext
from pushsum.tensors.arithmetic import compute_rms
from pushsum.wire.configuration import GroupConfiguration, Member
from pushsum.wire.messages import NewerEstimateReply, NewerEstimateRequest
from pushsum.wire.versions import Feature

_REQUEST = "heavy joiner's estimate"
# This many times the float64 rounding error is below the 1e-12 to which mass is conserved.
_MAX_RATIO = 2**12
# A stale estimate must not replace a newer one, unless the rounding error would otherwise exceed 1e-4 of the average.
_MAX_STALE_RATIO = 2**40


class HeavyJoins(Component):
    def __init__(self, context: PeerContext) -> None:
        super().__init__(context)
        self._compared_incarnations = BoundedDict[int, None](tuning.VIEW_SIZE)

    def needs_comparison(self, connection: Connection, joiner: Member, group: GroupConfiguration) -> bool:
        if joiner.contact.peer_id in group.by_peer_id or Feature.NEWER_ESTIMATE not in connection.features:
            return False
        merged = (each for index, each in enumerate(group.members) if each.is_merged or index == 0)
        weight = sum(max(each.weight, each.joined_weight) for each in merged)
        max_ratio = _MAX_STALE_RATIO if joiner.is_stale else _MAX_RATIO
        return joiner.weight > max_ratio * weight > 0 and joiner.contact.incarnation not in self._compared_incarnations

    def request_estimate(self, connection: Connection) -> None:
        if not any(_REQUEST in each.requests for each in self._connections):
            self._connections.send_request(connection, NewerEstimateRequest(), _REQUEST)

    def handle_reply(self, connection: Connection, reply: NewerEstimateReply, *, is_needed: bool) -> list[int]:
        """If `is_needed`, rebase each stripe with a far larger tensor than in `reply`. Return their indexes."""
        if self._connections.complete_request(connection, _REQUEST) is None or not (reply.stripes and is_needed):
            return []
        estimate = self._state.holding.estimate
        indexes = [
            stripe.index
            for stripe, values in decode_estimate(self._state, reply)
            if np.any(
                compute_rms(stripe.select(estimate), stripe.bounds) > _MAX_RATIO * compute_rms(values, stripe.bounds)
            )
        ]
        for index in indexes:
            self._writer.write(StripeRebased(index, reply.stripes[index]))
        self._compared_incarnations.put(connection.contact.incarnation, None)
        return indexes
