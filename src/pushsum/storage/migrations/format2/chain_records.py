"""The log records of starts, rollbacks and generations, each with its transition."""

from dataclasses import dataclass, replace
from typing import Any

import numpy as np

from pushsum.base.arrays import Buffer
from pushsum.base.weights import to_float
from pushsum.codec.generations import Generation
from pushsum.codec.vectors import decode_vector
from pushsum.storage.migrations.format2.holding import Holding
from pushsum.storage.migrations.format2.shares import (
    EMPTY_SHARE,
    HANDOVER_SERIALIZER,
    MODEL_MASS_NAME,
    HandoverRecords,
    Inbox,
    Incarnation,
    Liability,
    RecordsShare,
    ResumedMass,
    Share,
    StagedShare,
    WeightShare,
    decode_handover_records,
)
from pushsum.storage.migrations.format2.state import Download, Ledger, SavedDistance, State
from pushsum.upgrade.blocks import Block, read_block

# The starts before the last that kept the blobs of their resumed mass.
_ARCHIVED_INCARNATION_COUNT = 4


@dataclass
class Started:
    incarnation: int
    started_at: int
    blob_name: str | None
    inbox_key: int = 0
    # False in logs of releases up to 0.3.
    keeps_inboxes: bool = False
    kept_depth: int | None = None
    unsent_updates: Any = None
    unconfirmed_depth: int | None = None
    sum_block_range: Any = None

    def apply_to(self, state: State) -> None:
        ledger, chain = state.ledger, state.ledger.chain
        if state.is_joining:
            chain.clear()
            ledger.inboxes.clear()
        elif len(chain) > 1 and chain[-1].sequence == 0:
            idle_incarnation = chain.pop().incarnation
            if not self.keeps_inboxes:
                ledger.inboxes.pop(idle_incarnation, None)
            elif idle_incarnation in ledger.inboxes:
                ledger.inboxes[idle_incarnation].holder_incarnation = chain[-1].incarnation
        resumed = [ResumedMass(self.blob_name, state.holding.weight, len(chain) - 1)] if chain else []
        for inbox in ledger.inboxes.values():
            if inbox.ended_at is None:
                inbox.ended_at = state.clock.local_time
        chain.append(Incarnation(self.incarnation, self.started_at, resumed=resumed))
        ledger.inboxes[self.incarnation] = Inbox(self.incarnation, key=self.inbox_key)
        ledger.committed_counts.clear()
        depths = range(len(chain))[: -_ARCHIVED_INCARNATION_COUNT - 1]
        for depth in depths if self.keeps_inboxes else depths[1 - _ARCHIVED_INCARNATION_COUNT :]:
            if depth not in (self.kept_depth, self.unconfirmed_depth):
                chain[depth].resumed = [replace(mass, blob_name=None) for mass in chain[depth].resumed if mass.weight]


@dataclass
class Activated:
    is_unchecked: Any = False

    def apply_to(self, state: State) -> None:
        state.ledger.head.sequence += 1


@dataclass
class MassResumed:
    mass: ResumedMass
    liability_key: int | None = None

    def apply_to(self, state: State) -> None:
        state.ledger.get_chain(self.liability_key)[-1].resumed.append(self.mass)


@dataclass
class RecordsExpired:
    cutoff: float
    # False in logs of releases up to 0.3.
    keeps_inboxes: bool = False

    def apply_to(self, state: State) -> None:
        ledger, cutoff = state.ledger, self.cutoff
        ledger.liabilities = {key: each for key, each in ledger.liabilities.items() if each.received_at >= cutoff}
        if not self.keeps_inboxes:
            inboxes = ledger.inboxes.items()
            ledger.inboxes = {key: each for key, each in inboxes if each.ended_at is None or each.ended_at >= cutoff}
            holders = {each.holder_incarnation for each in ledger.inboxes.values()} | {ledger.head.incarnation}
            ledger.retire_incarnations([each.incarnation in holders for each in ledger.chain].index(True))
        state.staged = {key: each for key, each in state.staged.items() if each.receiver_incarnation in ledger.inboxes}


@dataclass
class RolledBack:
    """The incarnations from `fork_depth` on resumed an old disk, and what they took over becomes a debt."""

    # The key of the liability whose chain forked, or None for this peer's own.
    liability_key: int | None
    fork_depth: int
    # The part of the debt that has blobs.
    owed_blocks: tuple[Block, ...]
    sent_update_count: Any = 0
    keeps_former_id: Any = False

    def apply_to(self, state: State) -> None:
        holding = state.holding
        debts = _list_debts(state.ledger.get_chain(self.liability_key), self.fork_depth)
        holding.weight -= sum(mass.sign * mass.weight for mass in debts)
        state.ledger.head.sequence += 1
        # Removing weight removes mass at the estimate. Where the owed mass is known, that is replaced by it.
        known_weight = sum(mass.sign * mass.weight for mass in debts if mass.blob_name)
        for stripe in state.stripes:
            holding.add_pending(stripe, stripe.select(holding.estimate), to_float(known_weight))
        for block in self.owed_blocks:
            stripe, values, scale = read_block(block, state.stripes)
            holding.add_pending(stripe, values, -scale)
        if self.liability_key is None:
            self._leave_winning_branch(state)
        else:
            self._pay_liability(state.ledger, self.liability_key, debts)

    def _leave_winning_branch(self, state: State) -> None:
        ledger, holding = state.ledger, state.holding
        ledger.former_peer_id = ledger.former_peer_id or ledger.peer_id
        ledger.retire_incarnations(self.fork_depth)
        ledger.chain, ledger.joined_weight, state.counted = _truncate_chain(ledger.chain, self.fork_depth), 0, ()
        ledger.rollback_count += 1
        holding.release_provisional_mass(state.stripes, 1.0)
        holding.private_stripe_bits |= sum(1 << index for index in holding.pending if state.receipts.count)
        for stripe in state.stripes:
            holding.release_sum(stripe)

    def _pay_liability(self, ledger: Ledger, key: int, debts: list[ResumedMass]) -> None:
        liability = ledger.liabilities[key]
        ledger.liabilities[key] = replace(liability, chain=_truncate_chain(liability.chain, self.fork_depth))
        # A copy of a disk that has held the liability pays it too.
        for holder_key, depth in _find_holder_depths(ledger, liability).items():
            ledger.get_chain(holder_key)[-1].resumed += [
                replace(each.mark_paid(), source_depth=depth) for each in debts
            ]
        ledger.inboxes = {key: each for key, each in ledger.inboxes.items() if not ledger.is_forfeited(each)}
        ledger.liabilities = {key: each for key, each in ledger.liabilities.items() if not ledger.is_forfeited(each)}


@dataclass
class GenerationAnnounced:
    generation: Generation

    def apply_to(self, state: State) -> None:
        state.download = Download(self.generation)


@dataclass
class PieceSaved:
    piece_index: int

    def apply_to(self, state: State) -> None:
        assert state.download is not None, "the log has a piece of a generation that was never announced"
        state.download.piece_mask |= 1 << self.piece_index


@dataclass
class GenerationSwitched:
    """Replaces every mass on the disk by its weight times the new model."""

    pieces: tuple[Buffer, ...]
    keeps_negative_zeros: Any = False

    def apply_to(self, state: State) -> None:
        assert state.download is not None, "the log switches to a generation that was never announced"
        generation = state.generation = state.download.generation
        state.schema, state.stripe_count = generation.schema, generation.piece_count
        vars(state).pop("stripes", None)
        state.download, state.counted, state.publications = None, (), {}
        state.has_adopted, state.training = False, SavedDistance()
        state.holding = Holding(np.empty(state.schema.size, state.schema.estimate_dtype), state.holding.weight)
        for stripe, data in zip(state.stripes, self.pieces, strict=True):
            stripe.select(state.holding.estimate)[:] = state.holding.cast_values(decode_vector(data, stripe.bounds))
        _convert_chain(state.ledger.chain)
        self._convert_records(
            HandoverRecords(outboxes=state.outboxes, staged=state.staged, liabilities=state.ledger.liabilities)
        )

    def _convert_records(self, handover: HandoverRecords) -> None:
        for outbox in handover.outboxes.values():
            outbox.shares = [self._convert_share(share) for share in outbox.shares]
        for key, staged in handover.staged.items():
            handover.staged[key] = replace(staged, blob_name=MODEL_MASS_NAME)
        for liability in handover.liabilities.values():
            _convert_chain(liability.chain)

    def _convert_share(self, share: Share) -> Share:
        if isinstance(share, WeightShare):
            return WeightShare(share.weight, None, dict(enumerate(self.pieces)))
        if isinstance(share, RecordsShare) and share.data:
            handover = replace(decode_handover_records(share), blobs={})
            self._convert_records(handover)
            return RecordsShare(b"".join(HANDOVER_SERIALIZER.encode(handover)))
        return share if isinstance(share, StagedShare) else EMPTY_SHARE


def _convert_chain(chain: list[Incarnation]) -> None:
    for entry in chain:
        entry.resumed = [replace(mass, blob_name=MODEL_MASS_NAME if mass.weight else None) for mass in entry.resumed]


def _find_holder_depths(ledger: Ledger, liability: Liability) -> dict[int | None, int]:
    """Return, by liability key, the depth of the holder of `liability` in each chain that can have forked after it."""
    holders: list[tuple[int | None, int]] = [(None, liability.holder_incarnation)]
    holders += [(key, holder) for key, holder in liability.former_holders.items() if key in ledger.liabilities]
    return {
        key: depth
        for key, holder in holders
        for depth, each in enumerate(ledger.get_chain(key)[:-1])
        if each.incarnation == holder
    }


def _list_debts(chain: list[Incarnation], fork_depth: int) -> list[ResumedMass]:
    """Return what the incarnations from `fork_depth` on took over from those before it."""
    return [mass for entry in chain[fork_depth:] for mass in entry.resumed if mass.source_depth < fork_depth]


def _truncate_chain(chain: list[Incarnation], fork_depth: int) -> list[Incarnation]:
    """Return the chain of the new peer that starts at `fork_depth`, once that fork's debt is paid."""
    branch = [replace(entry, resumed=entry.resumed.copy()) for entry in chain[fork_depth:]]
    branch[-1].resumed += [mass.mark_paid() for mass in _list_debts(chain, fork_depth)]
    branch[0].resumed = []
    for entry in branch:
        entry.resumed = [replace(mass, source_depth=max(0, mass.source_depth - fork_depth)) for mass in entry.resumed]
    return branch
