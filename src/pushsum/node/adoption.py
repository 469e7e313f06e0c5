"""Copies of a partner's estimate, to adopt on joining or for the application to read. No mass moves."""

import numpy as np

from pushsum.base import tuning
from pushsum.base.arrays import Array
from pushsum.codec.vectors import decode_vector, encode_bit_exact, encode_exact
from pushsum.errors import ProtocolError
from pushsum.ledger.records import Adopted, StripeRebased
from pushsum.ledger.state import ADOPTED_BLOB_NAME
from pushsum.overlay.connections import Connection
from pushsum.overlay.context import Component, PeerContext
from pushsum.overlay.membership import Membership
from pushsum.wire.messages import EstimateReply, EstimateRequest, ExportReply, NewerEstimateReply, NewerEstimateRequest

_ESTIMATE = "estimate"


class Adoption(Component):
    def __init__(self, context: PeerContext, membership: Membership) -> None:
        super().__init__(context)
        self._membership = membership
        self._is_requested = self._state.is_joining
        self._retry_at = self._sample_at = self._clock.now
        self._needs_current_until = self._clock.now + tuning.CURRENT_ESTIMATE_TIMEOUT_ROUNDS * self._clock.period_s
        self._started_at = self._clock.local_time
        # Of each connected partner that has refused, `EstimateReply.mixed_round` and the time of its first refusal.
        self._refusals: dict[Connection, tuple[float, float]] = {}
        self._copy_count = 0
        self._values: Array | None = None
        # Whether the last partner announced its departure while this estimate was recent.
        self._has_last_partner_departed = False
        # The swarm time at which the adopted estimate last mixed.
        self.adopted_mixed_at: float | None = None

    def request(self) -> None:
        """Start to fetch a current partner's estimate, which `take_values` then returns once."""
        self._is_requested, self._values, self._retry_at = True, None, self._clock.now
        self._clock.schedule(self._clock.now)

    def take_values(self) -> Array | None:
        values, self._values = self._values, None
        return values

    def record_departure(self) -> None:
        """Call after closing the connection of a partner that has suspended or left."""
        self._has_last_partner_departed = self._clock.is_recent(self._clock.mixed_at) and not self._has_partner()

    def start_round(self) -> None:
        self._has_last_partner_departed = self._has_last_partner_departed and not self._has_partner()
        self._copy_count = 0

    def discard_values(self) -> None:
        """Fetch again an estimate that has not been taken, after a switch of generation."""
        if self._values is not None:
            self.request()

    def advance(self, *, is_outdated: bool) -> None:
        if not self._is_requested:
            return
        clock, connections = self._clock, [each for each in self._connections if each.can_mix and not is_outdated]
        if self._membership.is_alone:
            self._is_requested = False
            if self._state.is_joining:
                self._writer.write(Adopted(has_estimate=False), sync=True)
            else:
                self._values = self._state.holding.estimate.copy()
        elif not any(_ESTIMATE in each.requests for each in connections):
            if (self._state.is_joining or not connections) and clock.is_due(self._sample_at):
                self._sample_at = clock.now + clock.failure_retry_s
                clock.schedule(self._sample_at)
                self._membership.sample(2)
            if connections and clock.is_due(self._retry_at):
                self._retry_at = clock.now + clock.poll_s
                needs_current = not self._state.is_joining or clock.now < self._needs_current_until
                self._refusals = {key: each for key, each in self._refusals.items() if key in connections}
                newest = None if needs_current else self._find_newest_partner()
                request = EstimateRequest(needs_current, accepts_stale=newest is not None)
                self._connections.send_request(newest or self._rng.choice(connections), request, _ESTIMATE)

    def _find_newest_partner(self) -> Connection | None:
        """Return the partner with the newest estimate, once two have refused and no current one has been found since.

        They would make each other current if they could mix, which may need this peer as their only public one.
        """
        refused_times = sorted(refused_at for _, refused_at in self._refusals.values())
        cutoff = self._clock.now - tuning.CURRENT_PEER_SEARCH_ROUNDS * self._clock.period_s
        if len(refused_times) < 2 or refused_times[1] > cutoff:
            return None
        return max(self._refusals, key=self._refusals.__getitem__)

    def has_newest_estimate(self, departure_timeout_s: float) -> bool:
        """Return whether a new peer may adopt this estimate although it is not current.

        That is so if it is within the staleness limit, or if no other peer can have a newer one: this peer holds the
        weight of all that it knows, or it has run for `departure_timeout_s` without seeing any of them. It is also so
        if its last partner has suspended or left, and it holds over half of that weight.
        """
        clock, ledger = self._clock, self._state.ledger
        others = {key: each for key, each in ledger.observations.items() if each.joined_weight}
        joins = ledger.joins | {key: each.joined_weight for key, each in others.items()}
        weight, known_weight = (
            self._state.holding.weight,
            sum((joins | {ledger.peer_id: ledger.joined_weight}).values()),
        )
        has_enough_weight = weight >= known_weight or (self._has_last_partner_departed and 2 * weight > known_weight)
        seen_at = max(self._started_at, clock.mixed_at or 0.0, *(each.seen_at for each in others.values()))
        is_last = clock.local_time - seen_at > departure_timeout_s and not self._has_partner()
        return (clock.is_recent(clock.mixed_at) and clock.mixed_round > 0) or has_enough_weight or is_last

    def _has_partner(self) -> bool:
        """Return whether a peer that has joined with weight is connected."""
        observations = (self._state.ledger.observations.get(each.contact.peer_id) for each in self._connections)
        return any(each and each.joined_weight for each in observations)

    def handle_newer_request(self, connection: Connection, _: NewerEstimateRequest) -> None:
        clock = self._clock
        age_s = max(0.0, clock.local_time - (clock.mixed_at or 0.0))
        self._connections.send(connection, NewerEstimateReply(self.copy_estimate(), age_s, clock.mixed_round))

    def handle_request(self, connection: Connection, *, is_suitable: bool, is_current: bool, is_active: bool) -> None:
        """Send a copy of the estimate if `is_suitable` and the round's limit allow it, or else an empty reply."""
        clock, stripes = self._clock, self.copy_estimate() if is_suitable else ()
        mixed_at = clock.to_swarm_time(clock.mixed_at) if is_current and clock.mixed_at is not None else None
        observations = () if is_current else self._state.ledger.observations.values()
        contacts = [
            each.contact
            for each in observations
            if each.address not in (None, connection.contact.address) and each.joined_weight and not each.has_left
        ]
        referrals = self._rng.sample(contacts[-tuning.VIEW_SIZE :], min(len(contacts), tuning.SAMPLE_COUNT))
        self._connections.send(
            connection, EstimateReply(stripes, mixed_at, tuple(referrals), clock.mixed_round if is_active else None)
        )

    def handle_export_request(self, connection: Connection, refusal: str | None) -> None:
        """Send the estimate on `connection`, or else `refusal`, which says why the estimate is not current."""
        clock, stripes = self._clock, () if refusal else self.copy_estimate(is_export=True)
        if not (stripes or refusal):
            refusal = "it has reached its limit of copies for this round"
        round_index = int(clock.to_swarm_time(clock.mixed_at or 0.0) / clock.period_s)
        reply = ExportReply(self._state.schema, stripes, round_index, self._state.generation_number, refusal)
        self._connections.send(connection, reply)

    def handle_reply(self, connection: Connection, reply: EstimateReply) -> None:
        state = self._state
        is_expected = self._connections.complete_request(connection, _ESTIMATE) is not None
        if reply.mixed_at is not None:
            # A current partner is at most busy.
            self._refusals.clear()
        elif is_expected and state.is_joining and not reply.stripes and reply.mixed_round is not None:
            _, refused_at = self._refusals.get(connection, (0.0, self._clock.now))
            self._refusals[connection] = reply.mixed_round, refused_at
        else:
            self._refusals.pop(connection, None)
        for contact in reply.referrals if is_expected and state.is_joining and not reply.stripes else ():
            if contact.address is not None:
                self._connections.dial(contact.address, contact.peer_id)
        if not (is_expected and self._is_requested and reply.stripes):
            return
        if len(reply.stripes) != state.stripe_count:
            raise ProtocolError(f"expected an estimate of {state.stripe_count} stripes, got {len(reply.stripes)}")
        values = np.empty_like(state.holding.estimate)
        for stripe, data in zip(state.stripes, reply.stripes, strict=True):
            stripe.select(values)[:] = state.holding.cast_values(decode_vector(data, stripe.bounds))
        self._is_requested = False
        if not state.is_joining:
            self._values = values
            return
        self._writer.archive.save_blob(ADOPTED_BLOB_NAME, [values.view(np.uint8).data])
        for index, data in enumerate(reply.stripes):
            self._writer.write(StripeRebased(index, data))
        self._writer.write(Adopted(has_estimate=True), sync=True)
        self.adopted_mixed_at = reply.mixed_at

    def copy_estimate(self, *, is_export: bool = False) -> tuple[bytes, ...]:
        state = self._state
        if self._copy_count >= max(
            tuning.MAX_COPIES_PER_ROUND, tuning.MIN_COPIED_VALUES_PER_ROUND // state.schema.size
        ):
            return ()
        self._copy_count += 1
        values = state.restore_negative_zeros(state.holding.estimate) if is_export else state.holding.estimate
        encode = encode_bit_exact if is_export else encode_exact
        return tuple(encode(stripe.select(values), stripe.bounds) for stripe in state.stripes)
