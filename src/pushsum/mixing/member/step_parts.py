"""Gives the members that a group has lost their parts of a pending step, which the others would magnify.

A lone trainer's step is scaled for the whole group's weight. Had it been summed before the loss, its owner would have
returned the same parts (`owner/publish.py`). Each part is then with its weight, or in doubt with it.
"""

from itertools import takewhile

from pushsum.base import tuning
from pushsum.codec.vectors import encode_rounded
from pushsum.ledger.rebase_state import REBASE_ID_PREFIX
from pushsum.ledger.shares import CodedBlock, Contact, Correction, MassShare, ShareKind
from pushsum.ledger.state import PeerState
from pushsum.ledger.weights import to_float
from pushsum.mixing.context import MixingComponent, MixingContext
from pushsum.mixing.group_view import GroupChange
from pushsum.mixing.precision import UNIT_ERROR_STEP, limit_steps
from pushsum.tensors.arithmetic import compute_rms
from pushsum.tensors.stripes import Stripe


def find_max_scale(state: PeerState, update_count: int) -> float:
    """Return the largest `Receipt.scale` after the first `update_count` updates, or 0."""
    receipts = takewhile(lambda each: each.update_index > update_count, reversed(state.receipts.recent.values()))
    return max((each.scale for each in receipts if not each.update_id.startswith(REBASE_ID_PREFIX)), default=0.0)


class StepParts(MixingComponent):
    def __init__(self, context: MixingContext) -> None:
        super().__init__(context)
        # By stripe index and peer id, the members lost since the stripe's last upload, and their weight.
        self._lost: dict[int, dict[int, tuple[Contact, int]]] = {}
        self._record_loss({each.contact.peer_id: (each.contact, each.weight) for each in self._state.counted})

    def reconfigure(self, change: GroupChange) -> None:
        old, new = change.old.by_peer_id, change.new.by_peer_id
        self._record_loss({key: (each.contact, each.weight) for key, each in old.items() if key not in new})

    def commit_parts(self, stripe: Stripe, *, is_divisible: bool) -> bool:
        """Commit the lost members' parts of the pending mass of `stripe`, if it has such a step. Return whether it had.

        Call it before each upload. Unless the pending mass `is_divisible`, all of it stays.
        """
        group, lost, holding = self._group.configuration, self._lost.pop(stripe.index, {}), self._state.holding
        weights = dict(each for key, each in lost.items() if key not in group.by_peer_id and each[1] > 0)
        if not is_divisible or not weights or stripe.index not in holding.pending:
            return False
        if (step_weight := self._find_step_weight(stripe.index)) <= group.weight * (1 + tuning.MAX_LATE_FRACTION):
            return False
        change = holding.pending[stripe.index] / to_float(max(step_weight, group.weight + sum(weights.values())))
        magnitudes = compute_rms(change, stripe.bounds)
        steps = limit_steps(UNIT_ERROR_STEP * self._precision.compute_tolerances(stripe), magnitudes)
        data = encode_rounded(change, stripe.bounds, self._precision.select_codings(stripe, steps, magnitudes == 0))
        for contact, weight in weights.items() if data else ():
            block = CodedBlock(stripe.index, to_float(weight), data)
            correction = Correction(block.scale, base_digest=holding.get_digest(stripe))
            self._transfers.commit(contact, MassShare(ShareKind.RETURN, block, correction))
        return bool(data)

    def _record_loss(self, members: dict[int, tuple[Contact, int]]) -> None:
        if members:
            for index in filter(self._find_step_weight, range(self._state.stripe_count)):
                self._lost.setdefault(index, {}).update(members)

    def _find_step_weight(self, index: int) -> int:
        """Return the units that an unpublished step of the stripe is scaled for, or 0 if the joined weight suffices."""
        saved = self._state.publications.get(index)
        scale = find_max_scale(self._state, saved.published_count if saved else 0)
        return int(scale * self._state.joined_weight) if scale > 1 else 0
