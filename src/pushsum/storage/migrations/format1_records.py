"""The log records of disk format 1, each with its transition. Class names and field order are the format."""

from dataclasses import dataclass, replace
from functools import reduce
from operator import or_
from types import GenericAlias
from typing import Any

import numpy as np

from pushsum.base.arrays import Array, Buffer, Float64Array
from pushsum.base.contacts import Contact
from pushsum.base.weights import to_float
from pushsum.codec.integers import decode_integers
from pushsum.codec.packing import Reader
from pushsum.results import Receipt
from pushsum.serialization import DecodeError, Serializer
from pushsum.storage.migrations import format1_state as format1
from pushsum.storage.migrations.format1_state import Mass, ShareId, State
from pushsum.storage.migrations.format2.state import PeerObservation
from pushsum.storage.migrations.lattice import decoder, grid
from pushsum.tensors.arithmetic import round_to_float32
from pushsum.tensors.sparse import SparseVector
from pushsum.tensors.stripes import clip_segments


@dataclass
class Float32Plan:
    """The estimate, rounded to float32."""


@dataclass
class HandoverPlan:
    """All the mass."""


@dataclass
class LatticePlan:
    steps: Float64Array
    seed: int


@dataclass
class RawContent(Mass):
    pass


@dataclass
class LatticeContent:
    data: Buffer


@dataclass
class StripeContent:
    start: int
    stop: int
    scale: float
    data: Buffer

    def decode_mass(self, state: State) -> Mass:
        bounds = tuple(clip_segments(state.schema.bounds, self.start, self.stop)[1])
        reader, points = Reader(self.data), np.empty(bounds[-1], np.float32)
        for frame, frame_grid in grid.iterate_grids(bounds, grid.read_steps(reader, bounds), 0.0):
            frame_grid.write_points(decode_integers(reader, frame.stop - frame.start), points[frame])
        return Mass(points, self.scale, self.start)


class Record:
    def apply_to(self, state: State) -> None:
        """Change nothing. A subclass overrides this if a migration uses what its record changes."""


@dataclass
class Started(Record):
    incarnation: int
    started_at: int
    resumed: Any

    def apply_to(self, state: State) -> None:
        chain = state.ledger.chain
        if state.is_joining:
            chain.clear()
        elif len(chain) > 1 and not chain[-1].is_used:
            chain.pop()
        chain.append(format1.Incarnation(self.incarnation, self.started_at, self.resumed, 0, False, []))
        for share in state.outgoing.values():
            share.mass = None
        state.partial.clear()


@dataclass
class Thawed(Record):
    def apply_to(self, state: State) -> None:
        state.ledger.chain[-1].is_used = True


@dataclass
class SequenceAdvanced(Record):
    pass


@dataclass
class Adopted(Record):
    values: Array | None

    def apply_to(self, state: State) -> None:
        if self.values is not None:
            state.holding.estimate[:] = self.values
        state.holding.weight = state.ledger.joined_weight = state.joined_weight
        state.is_joining, state.has_adopted = False, self.values is not None


@dataclass
class UpdateSaved(Record):
    receipt: Receipt
    delta: SparseVector
    is_pending: bool
    checkpoint: bytes | None

    def apply_to(self, state: State) -> None:
        values = self.delta.expand_range(0, state.schema.size, state.schema.size)
        mass = Mass(np.zeros(0) if values is None else values, to_float(state.joined_weight) * self.receipt.scale)
        state.holding.add_mass(mass, 0, self.is_pending)
        state.receipts.add(self.receipt)
        if self.checkpoint is not None:
            state.checkpoint = self.checkpoint
        state.ledger.chain[-1].is_used = True
        state.mass_version += 1


@dataclass
class PendingMerged(Record):
    def apply_to(self, state: State) -> None:
        pending, state.holding.pending = state.holding.pending, None
        if pending is not None:
            state.holding.add_mass(Mass(pending, 1.0), 0)


@dataclass
class ShareReserved(Record):
    number: int
    receiver: Contact
    weight: int
    plan: Float32Plan | HandoverPlan | LatticePlan | StripeContent

    def apply_to(self, state: State) -> None:
        version = state.mass_version if isinstance(self.plan, HandoverPlan) else None
        share = format1.OutgoingShare(self.receiver, self.weight, self._build_mass(state), version)
        state.outgoing[state.ledger.chain[-1].incarnation, self.number] = share

    def _build_mass(self, state: State) -> Mass:
        plan, values, pending = self.plan, state.holding.estimate, state.holding.pending
        if isinstance(plan, StripeContent):
            return plan.decode_mass(state)
        if isinstance(plan, HandoverPlan):
            return Mass(values * to_float(state.holding.weight) + (0.0 if pending is None else pending), 1.0)
        if pending is not None:
            values = values + pending * (1 / to_float(self.weight))
        if isinstance(plan, Float32Plan):
            return Mass(round_to_float32(values), to_float(self.weight))
        return Mass(decoder.quantize(values, state.schema.bounds, plan.steps, plan.seed), to_float(self.weight))


@dataclass
class ShareCommitted(Record):
    share_id: ShareId
    staged_sequence: int
    keeps_estimate: bool

    def apply_to(self, state: State) -> None:
        share = state.outgoing[self.share_id]
        is_whole_holding = share.handover_version == state.mass_version
        mass, share.is_committed = _settle_share(state, share), True
        if is_whole_holding:
            state.holding.weight, state.holding.pending = 0, None
        else:
            state.holding.add_mass(replace(mass, scale=-mass.scale), -share.weight, self.keeps_estimate)


@dataclass
class ShareAborted(Record):
    share_id: ShareId

    def apply_to(self, state: State) -> None:
        state.outgoing[self.share_id].mass = None


@dataclass
class ShareReceived(Record):
    number: int
    sender: Contact
    weight: int
    sender_sequence: int
    mixed_at: float
    content: RawContent | LatticeContent | StripeContent

    def apply_to(self, state: State) -> None:
        share_id, content = (self.sender.incarnation, self.number), self.content
        share = format1.IncomingShare(self.sender, state.ledger.chain[-1].incarnation, self.weight)
        if isinstance(content, LatticeContent):
            decoding = decoder.decode_points(content.data, state.holding.estimate, state.schema.bounds)
            state.partial[share_id] = share, decoding
            _stage_if_decoded(state, share_id)
        else:
            _stage_share(state, share_id, share, content if isinstance(content, Mass) else content.decode_mass(state))


@dataclass
class ShareRefined(Record):
    share_id: ShareId
    data: Buffer

    def apply_to(self, state: State) -> None:
        decoder.apply_refinement(state.partial[self.share_id][1], self.data, state.schema.bounds)
        _stage_if_decoded(state, self.share_id)


@dataclass
class ShareCredited(Record):
    share_id: ShareId
    mode: str
    late_credit: Any

    def apply_to(self, state: State) -> None:
        share = state.incoming[self.share_id]
        mass = _settle_share(state, share)
        if self.mode == "hold":
            if not state.held or state.held[-1].weight <= 0:
                state.held.append(format1.HeldMass(np.zeros(state.schema.size), 0))
            mass.add_to(state.held[-1].values)
            state.held[-1].weight += share.weight
        elif self.mode == "replace":
            state.holding.replace_estimate(mass, share.weight)
        else:
            state.holding.add_mass(mass, share.weight, self.mode == "defer")


@dataclass
class ShareClosed(Record):
    share_id: ShareId

    def apply_to(self, state: State) -> None:
        for shares in (state.outgoing, state.incoming, state.partial):
            shares.pop(self.share_id, None)


@dataclass
class ShareMadeDormant(Record):
    """The share was settled with what may be a clone, so it migrates as an open one."""

    share_id: ShareId
    swarm_time: float


@dataclass
class InstallmentReleased(Record):
    weight: int

    def apply_to(self, state: State) -> None:
        index, held = next(item for item in enumerate(state.held) if (item[1].weight < 0) == (self.weight < 0))
        if self.weight == held.weight:
            state.holding.add_mass(Mass(state.held.pop(index).values, 1.0), self.weight)
        else:
            state.holding.add_mass(Mass(held.values, self.weight / held.weight), self.weight)
            held.values *= 1 - self.weight / held.weight
            held.weight -= self.weight
        state.mass_version += 1


@dataclass
class RolledBack(Record):
    fork_depth: int
    owed_mass: Float64Array
    owed_weight: int
    write_off: Any

    def apply_to(self, state: State) -> None:
        ledger = state.ledger
        ledger.former_peer_id = ledger.former_peer_id or ledger.chain[0].incarnation
        del ledger.chain[: self.fork_depth]
        ledger.chain[-1].is_used |= self.write_off is not None
        ledger.joined_weight = 0
        ledger.rollback_count += 1
        state.held.insert(0, format1.HeldMass(-self.owed_mass, -self.owed_weight))
        owned = {entry.incarnation for entry in ledger.chain}
        state.incoming = {key: share for key, share in state.incoming.items() if share.receiver_incarnation in owned}


@dataclass
class PeerSighted(Record):
    observation: PeerObservation

    def apply_to(self, state: State) -> None:
        state.ledger.observations.pop(self.observation.lineage.peer_id, None)
        state.ledger.observations[self.observation.lineage.peer_id] = self.observation


@dataclass
class JoinsDeposited(Record):
    joins: dict[int, int]


@dataclass
class JoinCopied(Record):
    holder_peer_id: int


@dataclass
class AccountsRetired(Record):
    incarnation_count: int


@dataclass
class ContactsSaved(format1.Addresses, Record):
    def apply_to(self, state: State) -> None:
        state.addresses = self


@dataclass
class ProfileSaved(format1.Profile, Record):
    def apply_to(self, state: State) -> None:
        state.profile = self


@dataclass
class Left(Record):
    def apply_to(self, state: State) -> None:
        state.has_left = True


BATCH_SERIALIZER: Serializer[list[Record]] = Serializer(GenericAlias(list, reduce(or_, Record.__subclasses__())))


def _stage_if_decoded(state: State, share_id: ShareId) -> None:
    share, decoding = state.partial[share_id]
    if not decoding.request:
        del state.partial[share_id]
        _stage_share(state, share_id, share, Mass(decoding.points, to_float(share.weight)))


def _stage_share(state: State, share_id: ShareId, share: format1.IncomingShare, mass: Mass) -> None:
    share.mass, state.incoming[share_id] = mass, share


def _settle_share(state: State, share: format1.OutgoingShare | format1.IncomingShare) -> Mass:
    """Count a commit or credit, and take the mass out of `share`."""
    mass, share.mass = share.mass, None
    if mass is None:
        raise DecodeError("a record settles a share that is already settled")
    state.mass_version += 1
    return mass
