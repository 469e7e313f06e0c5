"""A neighbor's side of adding up the flows with a lost owner. `flow_collector.py` shows the exchange."""

import math
from collections.abc import Sequence

import numpy as np

from pushsum.base.arrays import Float64Array
from pushsum.codec.batch_plan import MAX_STEP, MIN_STEP, Rounding, SegmentDeclaration, check_plan, round_up_peaks
from pushsum.codec.masking import BatchCodec, MaskKeys
from pushsum.ledger.shares import Contact, read_block
from pushsum.ledger.weights import to_float
from pushsum.mixing.context import MixingComponent, MixingContext
from pushsum.mixing.recovery.flow_log import Flow
from pushsum.mixing.recovery.flow_sender import FlowSender
from pushsum.overlay.connections import Connection
from pushsum.tensors.arithmetic import add_scaled
from pushsum.tensors.stripes import Stripe
from pushsum.wire.messages.recovery import FlowInvitation, FlowOffer, MaskedFlows
from pushsum.wire.versions import Feature

# A declared peak is at least this many tolerances, so that it shows nothing of an update of ordinary size.
_MIN_PEAK_RATIO = 2.0**20
# The step in tolerances, and its lower limit relative to the peak.
_STEP_RATIO, _MIN_RELATIVE_STEP = 2.0**-4, 2.0**-56


class FlowContributor(MixingComponent):
    """Offers `flows` to the first of `candidates` that can be reached and does not refuse them."""

    def __init__(
        self,
        context: MixingContext,
        sender: FlowSender,
        owner_incarnation: int,
        checkpoint_sequence: int,
        flows: Sequence[Flow],
        candidates: Sequence[Contact],
    ) -> None:
        super().__init__(context)
        self.flows = flows
        self.started_at = self._clock.now
        # Whether a collector may have summed the flows.
        self.has_uploaded = False
        self._sender = sender
        self._candidates = list(candidates)
        self._connection: Connection | None = None
        self._contacted_at, self._offered_at = self._clock.now, -math.inf
        self._keys = MaskKeys()
        indexes = sorted({each.block.stripe_index for each in flows})
        self._offer = FlowOffer(
            owner_incarnation,
            checkpoint_sequence,
            {index: self._declare_segments(self._state.stripes[index]) for index in indexes},
            tuple(sorted({each.block.stripe_index for each in flows if each.has_update})),
            self._keys.public_key,
        )

    def send_offer(self) -> bool:
        """Send the offer if that is due, and return whether any candidate is left."""
        clock, connections = self._clock, self._connections
        while self._candidates:
            contact = self._candidates[0]
            is_own = contact.peer_id == self._state.ledger.peer_id
            connection = None if is_own else connections.connect(contact)
            if is_own or (connection and connection.can_mix and Feature.SUM_RECOVERY in connection.features):
                self._contacted_at = clock.now
                if connection is not self._connection or clock.now >= self._offered_at + connections.timeouts.failure_s:
                    self._connection, self._offered_at = connection, clock.now
                    self._sender.send_message(connection, self._offer)
                    if connection is not None:
                        connections.confirm_alive(connection)
                return True
            is_early = clock.now < self._contacted_at + connections.timeouts.owner_unreachable_s
            if connection is None and is_early and not connections.has_failed(contact, self.started_at):
                return True
            self._skip_candidate()
        return False

    def handle_refusal(self, connection: Connection | None) -> None:
        if connection is self._connection and self._offered_at > -math.inf:
            self._skip_candidate()

    def mask_flows(self, connection: Connection | None, invitation: FlowInvitation) -> MaskedFlows:
        """Return the answer to `invitation`. It declines unless `connection` has the present offer."""
        answer = MaskedFlows(invitation.owner_incarnation, invitation.batch_id, {})
        is_offered = connection is self._connection and self._offered_at > -math.inf
        if not is_offered or not self._offer.declarations.keys() <= invitation.plans.keys():
            return answer
        masked_stripes = {each.block.stripe_index for each in self.flows if each.channel.is_upload}
        for index, plan in invitation.plans.items():
            stripe = self._state.stripes[index]
            check_plan(plan.formats, plan.limits, stripe.bounds)
            codec = BatchCodec(stripe.bounds, plan.formats)
            seeds = self._keys.derive_seeds(invitation.batch_id + index, invitation.previous_key, invitation.next_key)
            data = codec.encode_masked(codec.round_values(self._sum_flows(stripe), plan.limits, self._rng), seeds)
            answer.data[index] = data
            self._counters.update(upload_bytes_sent=len(data), payload_bytes_sent=len(data))
            if plan.is_exposed and index in masked_stripes:
                self._counters["exposed_uploads"] += 1
        self.has_uploaded = True
        return answer

    def _skip_candidate(self) -> None:
        del self._candidates[0]
        self._connection, self._contacted_at, self._offered_at = None, self._clock.now, -math.inf

    def _sum_flows(self, stripe: Stripe) -> Float64Array:
        total = np.zeros(stripe.size)
        for flow in self.flows:
            if flow.block.stripe_index == stripe.index:
                add_scaled(total, *read_block(flow.block, self._state.stripes)[1:])
        return total

    def _declare_segments(self, stripe: Stripe) -> tuple[SegmentDeclaration, ...]:
        tolerances = self._precision.compute_tolerances(stripe) * to_float(self._state.joined_weight)
        peaks = np.maximum.reduceat(np.abs(self._sum_flows(stripe)), stripe.bounds[:-1])
        peaks = round_up_peaks(np.maximum(peaks, _MIN_PEAK_RATIO * tolerances))
        steps = np.maximum(_STEP_RATIO * tolerances, _MIN_RELATIVE_STEP * peaks).clip(MIN_STEP, MAX_STEP)
        pairs = zip(peaks.tolist(), steps.tolist(), strict=True)
        return tuple(SegmentDeclaration(Rounding.UNROTATED, peak, step) for peak, step in pairs)
