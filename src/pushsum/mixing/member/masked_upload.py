"""A member's side of masked uploads. `owner/masked_batches.py` shows the exchange.

A stripe is private from an update until that update has gone up at the fine step, or without masks. The mass of other
stripes is differences between estimates, parts of sums and fine remainders, and goes up without masks.

In a training group, a step is offered on every stripe, with one bound for each tensor. Otherwise a stripe that few
members touch would never fill a batch, and its offers would name them.
"""

import math
from collections.abc import Callable
from itertools import pairwise
from typing import NamedTuple

import numpy as np

from pushsum.base import tuning
from pushsum.base.arrays import Float64Array
from pushsum.codec.batch_plan import MAX_STEP, MIN_STEP, Rounding, SegmentDeclaration, check_plan, round_up_peaks
from pushsum.codec.masking import BatchCodec, MaskKeys
from pushsum.codec.random_bits import draw_secret_words
from pushsum.codec.rotation import rotate_segment
from pushsum.codec.vectors import STEP_EXACT, STEP_FLOAT32, STEP_OMITTED, encode_rounded
from pushsum.ledger.channels import Channel
from pushsum.ledger.records import PrivateBitCleared, PrivateBitSet, UploadCommitted
from pushsum.ledger.shares import CodedBlock, Contact, Correction, MassShare, ShareKind
from pushsum.ledger.state import PeerState
from pushsum.mixing.context import MixingComponent, MixingContext
from pushsum.mixing.member.slowness import SlownessDetector
from pushsum.mixing.member.step_forecast import StepForecast
from pushsum.overlay.connections import Connection
from pushsum.settings import SwarmSettings
from pushsum.tensors.arithmetic import compute_max_magnitude, compute_rms
from pushsum.tensors.stripes import Stripe
from pushsum.transfer.upload_settlement import Settlement
from pushsum.wire.messages import Acknowledgment, MaskedUpload, UploadInvitation, UploadOffer, UploadOutcome

# The step over the peak, by the coding that an upload without masks would use.
_UNROTATED_STEP_RATIOS = {STEP_EXACT: 2.0**-56, STEP_FLOAT32: 2.0**-24}

# Of a handover's timeout beyond this, only half is spent on waiting for a full batch.
_FULL_WAIT_TIMEOUT_ROUNDS = 6


def can_fill_batch(state: PeerState, settings: SwarmSettings) -> bool:
    """Return whether more offers may come. In a large swarm, a small group is about to merge."""
    max_group_size = min(settings.group_size, len(state.ledger.observations) + 1)
    return max_group_size >= settings.min_aggregation_count or settings.small_batch_policy == "hold"


class _SentOffer(NamedTuple):
    # None if this peer owns the stripe.
    connection: Connection | None
    # The offer is replaced when any of these changes: the update count, `kind` and `due_round`.
    version: tuple[int, ShareKind, int | None]
    sent_at: float


class MaskedSender(MixingComponent):
    def __init__(self, context: MixingContext, slowness: SlownessDetector) -> None:
        super().__init__(context)
        self._slowness = slowness
        self._is_enabled = self._settings.upload_mode == "masked"
        self._may_expose = self._settings.small_batch_policy == "upload"
        self._keys = MaskKeys()
        # By stripe index.
        self._offers: dict[int, _SentOffer] = {}
        self._forecast = StepForecast(self._clock)
        # The stripes on which the last step is yet to be offered, whether or not it has changed them.
        self._step_stripes: set[int] = set()
        # For each tensor, the largest rotated value that was pending after the last update. None until it is needed.
        self._tensor_peaks: Float64Array | None = None
        # The stripes whose estimate has never been a group's.
        self._unshared_stripes = set(range(self._state.stripe_count))
        if self._state.recent_partners or self._state.has_adopted:
            self.record_sync()
        self._handover_deadline = self._requested_deadline = -math.inf

    @property
    def _expects_full_batch(self) -> bool:
        return self._group.configuration.expected_step_count >= self._settings.min_aggregation_count

    def expects_step(self, *, is_leaving: bool) -> bool:
        """Return `Member.expects_step` for a peer that is training."""
        has_update = bool(self._state.holding.private_stripe_bits)
        return self._is_enabled and (has_update or (self._forecast.expects_step and not is_leaving))

    def record_update(self, step_duration_s: float) -> None:
        self._tensor_peaks = None
        if self._state.is_last_update_step and self.list_private_stripes():
            self._forecast.record_step(step_duration_s, is_slow=self._slowness.is_slow)
            if len(self._group.configuration.members) >= self._settings.min_aggregation_count:
                self._step_stripes = set(range(self._state.stripe_count))

    def record_rebase(self, index: int) -> None:
        """Note a rebase of the stripe `index`. The first leaves the joined model and any merged updates pending."""
        if index in self._unshared_stripes and self._is_enabled and index in self._state.holding.pending:
            if self._state.receipts.count:
                self._writer.write(PrivateBitSet(index))
            else:
                self._counters.update(unmasked_join_uploads=1, exposed_uploads=1)
        self._unshared_stripes.discard(index)

    def record_sync(self) -> None:
        """Note that the estimate is that of other peers too."""
        self._unshared_stripes.clear()

    def record_merge(self) -> None:
        """Note that all pending mass has entered the estimate."""
        self._step_stripes.clear()

    def set_handover_deadline(self, deadline: float) -> None:
        """Limit the wait for a full batch. A handover on slow links needs more than the usual part of its timeout."""
        if deadline == self._requested_deadline:
            return
        self._requested_deadline = deadline
        spare_s = deadline - self._clock.now - _FULL_WAIT_TIMEOUT_ROUNDS * self._clock.period_s
        self._handover_deadline = deadline - spare_s / 2 if 0 < spare_s < math.inf else deadline

    def compute_flush_time(self) -> float:
        """Return the value of `Clock.now` from which a handover has no time to keep any pending mass back."""
        # A budget's handover has no bytes for further uploads, and one on slow links needs as many rounds.
        return self._requested_deadline - tuning.THROTTLE_HANDOVER_ROUNDS * self._clock.period_s

    def is_private(self, index: int) -> bool:
        return self._is_enabled and bool(self._state.holding.private_stripe_bits >> index & 1)

    def list_private_stripes(self) -> list[int]:
        return [index for index in self._state.holding.pending if self.is_private(index)]

    def needs_invitation(self, index: int, member_count: int) -> bool:
        """Return whether the stripe `index` must be offered first, in a group of `member_count`.

        Masks need two members other than the owner, so a smaller group can only wait to grow.
        """
        return self._needs_masks(index) and (member_count > 2 or can_fill_batch(self._state, self._settings))

    def is_in_doubt(self, index: int, owner: Contact) -> bool:
        """Return whether the outcome of the stripe's last masked upload to `owner` is unknown."""
        return self.get_channel(index, owner) in self._state.outboxes

    def get_channel(self, index: int, owner: Contact) -> Channel:
        return Channel.for_upload(self._state.ledger.head.incarnation, owner.incarnation, index)

    def offer_stripe(
        self,
        stripe: Stripe,
        owner: Contact,
        kind: ShareKind,
        due_round: int | None,
        compute_fine_steps: Callable[[Stripe], Float64Array],
    ) -> UploadOffer | None:
        """Offer `stripe` to `owner`, unless the same offer is recent. Return the offer if `owner` is this peer.

        Offers are repeated, because an owner may drop one without notice.
        """
        clock, is_own = self._clock, owner.peer_id == self._state.ledger.peer_id
        connection, previous = self._connections.get_by_contact(owner), self._offers.get(stripe.index)
        if not is_own and connection is None:
            return None
        if due_round is not None and self._expects_full_batch:
            due_round = self._postpone_due_round(due_round)
        sent = _SentOffer(connection, (self._state.receipts.count, kind, due_round), clock.now)
        interval_s = max(clock.period_s, self._connections.timeouts.failure_s)
        if previous is not None and previous[:2] == sent[:2] and not clock.is_due(previous.sent_at + interval_s):
            return None
        self._offers[stripe.index] = sent
        declarations = self._declare_segments(stripe, compute_fine_steps(stripe))
        offer = UploadOffer(
            stripe.index,
            kind,
            declarations,
            self._keys.public_key,
            needs_fine_rounding=True,
            is_slow=self._slowness.is_slow,
            due_round=due_round,
        )
        if connection is None:
            return offer
        self._connections.send(connection, offer)
        return None

    def take_offer(self, connection: Connection | None, invitation: UploadInvitation) -> bool:
        """End the offer that `invitation` answers, and return whether the invitation may be accepted."""
        index = invitation.stripe_index
        if invitation.batch_id is not None:
            check_plan(invitation.formats, invitation.limits, self._state.stripes[index].bounds)
        if index not in self._offers or self._offers[index].connection is not connection:
            return False
        del self._offers[index]
        is_unmasked = invitation.batch_id is None and connection is not None
        return self._needs_masks(index) and (self._may_expose or not (invitation.is_exposed or is_unmasked))

    def forget_offer(self, index: int) -> None:
        self._offers.pop(index, None)

    def decline_invitation(self, connection: Connection | None, invitation: UploadInvitation) -> None:
        if connection is not None and invitation.batch_id is not None:
            self._connections.send(connection, MaskedUpload(invitation.stripe_index, invitation.batch_id))

    def send_upload(
        self,
        connection: Connection,
        invitation: UploadInvitation,
        fraction: float,
        scale: float,
        correction: Correction,
    ) -> bool:
        """Commit and send `fraction` of the stripe. Return False if the upload was clipped."""
        stripe, batch_id = self._state.stripes[invitation.stripe_index], invitation.batch_id or 0
        pending, codec = self._get_pending(stripe), BatchCodec(stripe.bounds, invitation.formats)
        # Whoever knew the dither could tell from a remainder what was rounded.
        indexes = codec.round_values(pending if fraction == 1 else fraction * pending, invitation.limits, self._rng)
        block = CodedBlock(stripe.index, scale, codec.encode_plain(indexes, 1 / scale))
        share = MassShare(ShareKind.UPDATE, block, correction)
        self._writer.write(UploadCommitted(connection.contact, share, invitation.sealing_key), sync=True)
        self._transfers.record_commit(connection.contact, self.get_channel(stripe.index, connection.contact))
        seeds = self._keys.derive_seeds(batch_id, invitation.previous_key, invitation.next_key)
        data = codec.encode_masked(indexes, seeds)
        number = self._state.outboxes[self.get_channel(stripe.index, connection.contact)].last_number
        self._connections.send(
            connection, MaskedUpload(stripe.index, batch_id, number, data, correction, self._writer.sequence)
        )
        self._budget.spend(len(data))
        self._counters.update(upload_bytes_sent=len(data), payload_bytes_sent=len(data), shares_sent=1)
        # Rounding to float64 can leave more than a fixed-point step.
        max_remainders = [each.step * (1 + 2.0 ** (each.bit_count - 48)) for each in invitation.formats]
        # A segment whose limit is 0 was not sent, and its step was chosen for other members.
        is_sent = np.array(invitation.limits) > 0
        is_complete = bool((compute_rms(pending, stripe.bounds) <= is_sent * max_remainders).all())
        if is_complete and fraction == 1:
            self.clear_private_bit(stripe.index)
        return is_complete

    def count_upload(self, invitation: UploadInvitation) -> None:
        self._step_stripes.discard(invitation.stripe_index)
        if self.is_private(invitation.stripe_index):
            self._counters["exposed_uploads" if invitation.is_exposed else "aggregated_uploads"] += 1

    def clear_private_bit(self, index: int) -> None:
        if self.is_private(index):
            self._writer.write(PrivateBitCleared(index))

    def handle_outcome(self, connection: Connection, outcome: UploadOutcome) -> Settlement | None:
        channel = self.get_channel(outcome.stripe_index, connection.contact)
        acknowledgment = Acknowledgment(channel, outcome.number, (), outcome.sequence, outcome.summed_number)
        if outcome.duration_s > 0:
            self._transfers.observe_upload(connection.contact.peer_id, outcome.duration_s)
        return self._transfers.uploads.settle_upload(acknowledgment, channel.receiver)

    def blind_remainder(self, stripe: Stripe, fine_steps: Float64Array, scale: float, receiver: Contact) -> None:
        """Commit noise of one step to `receiver`. A remainder alone equals the updates modulo the step."""
        self._counters["exposed_uploads"] += self.is_private(stripe.index)
        if self._is_enabled and self._state.receipts.count and stripe.index in self._state.holding.pending:
            signs = 2.0 * (draw_secret_words(self._rng, stripe.size) & 1) - 1
            steps = np.where(self._precision.find_exact_segments(stripe), STEP_OMITTED, fine_steps)
            noise = signs * fine_steps.repeat(np.diff(stripe.bounds))
            if data := encode_rounded(noise, stripe.bounds, steps, factor=1 / scale):
                self._transfers.commit(receiver, MassShare(ShareKind.RETURN, CodedBlock(stripe.index, scale, data)))

    def _needs_masks(self, index: int) -> bool:
        return self.is_private(index) or index in self._step_stripes

    def _get_pending(self, stripe: Stripe) -> Float64Array:
        pending = self._state.holding.pending.get(stripe.index)
        return np.zeros(stripe.size) if pending is None else pending

    def _postpone_due_round(self, due_round: int) -> int:
        """Return the last round from `due_round` on whose first batch leaves the time to finish the handover."""
        clock = self._clock
        deadline_round = (clock.swarm_time + self._handover_deadline - clock.now) / clock.period_s
        last_round = deadline_round - tuning.BATCH_PHASES[0] - tuning.HANDOVER_ROUNDS
        return math.floor(min(max(due_round, last_round), due_round + self._settings.staleness_limit_rounds))

    def _get_tensor_peaks(self) -> Float64Array:
        if self._tensor_peaks is None:
            self._tensor_peaks = peaks = np.zeros(self._state.stripes[-1].tensor_range.stop)
            for index, pending in self._state.holding.pending.items():
                stripe = self._state.stripes[index]
                for offset, (start, end) in enumerate(pairwise(stripe.bounds)):
                    if end - start < stripe.tensor_sizes[offset]:
                        tensor_index = stripe.tensor_range.start + offset
                        peak = compute_max_magnitude(rotate_segment(pending[start:end]))
                        peaks[tensor_index] = max(peaks[tensor_index], peak)
        return self._tensor_peaks

    def _declare_segments(self, stripe: Stripe, fine_steps: Float64Array) -> tuple[SegmentDeclaration, ...]:
        pending, declarations, min_peaks = self._get_pending(stripe), [], np.zeros(len(fine_steps))
        if stripe.index in self._step_stripes:
            min_peaks = self._get_tensor_peaks()[stripe.tensor_range]
        codings = self._precision.select_codings(stripe, fine_steps, np.zeros(len(fine_steps), bool))
        for (start, end), step, min_peak in zip(pairwise(stripe.bounds), codings.tolist(), min_peaks, strict=True):
            if step in _UNROTATED_STEP_RATIOS:
                rounding, peak = Rounding.UNROTATED, compute_max_magnitude(pending[start:end])
            else:
                rounding, peak = Rounding.FINE, compute_max_magnitude(rotate_segment(pending[start:end]))
            peak = float(round_up_peaks(np.array(max(peak, min_peak))))
            if rounding is Rounding.UNROTATED:
                step = math.ldexp(_UNROTATED_STEP_RATIOS[step], math.frexp(peak)[1])
            declarations.append(SegmentDeclaration(rounding, peak, min(max(step, MIN_STEP), MAX_STEP)))
        return tuple(declarations)
