"""Every change to a peer's saved state. A running peer and a recovering one apply the same records here.

A transition that rejects remote data raises ProtocolError before it changes anything.
"""

from typing import assert_never

from pushsum.protocol import records, shares
from pushsum.protocol.holding import ShareMass
from pushsum.protocol.ledger import Incarnation
from pushsum.protocol.lineage import SHARE_INCREMENT, UPDATE_INCREMENT
from pushsum.protocol.shares import (
    HandoverPlan,
    HeldMass,
    IncomingShare,
    LatticeContent,
    OutgoingShare,
    PartialShare,
    ShareId,
    StripeContent,
)
from pushsum.protocol.state import PeerState
from pushsum.protocol.weights import to_float
from pushsum.tensors import lattice


def apply_record(state: PeerState, record: records.Record) -> None:
    match record:
        case records.PeerSighted():
            state.ledger.add_sighting(record.sighting)
        case records.ShareReserved():
            _reserve_share(state, record)
        case records.ShareReceived():
            _receive_share(state, record)
        case records.ShareRefined():
            lattice.apply_refinement(state.partial[record.share_id].decoding, record.data, state.schema.bounds)
            _stage_if_decoded(state, record.share_id)
        case records.ShareCommitted():
            _commit_share(state, record)
        case records.ShareCredited():
            _credit_share(state, record)
        case records.ShareClosed():
            state.outgoing.pop(record.share_id, None)
            state.incoming.pop(record.share_id, None)
            state.partial.pop(record.share_id, None)
        case records.ShareMadeDormant():
            (state.outgoing.get(record.share_id) or state.incoming[record.share_id]).dormant_since = record.clock
        case records.ShareAborted():
            state.outgoing[record.share_id].mass = None
        case records.ProfileSaved():
            state.profile = record
        case records.ContactsSaved():
            state.contacts = record
        case records.UpdateSaved():
            _save_update(state, record)
        case records.PendingMerged():
            state.holding.merge_pending()
        case records.InstallmentReleased():
            _release_installment(state, record.weight)
        case records.Started():
            _start_incarnation(state, record)
        case records.Thawed():
            state.ledger.head.is_used = True
        case records.SequenceAdvanced():
            state.ledger.head.sequence += SHARE_INCREMENT
        case records.Adopted():
            _adopt(state, record)
        case records.RolledBack():
            _roll_back(state, record)
        case records.JoinsDeposited():
            state.ledger.joins.update(record.joins)
        case records.JoinCopied():
            state.ledger.join_holders.append(record.holder_peer_id)
        case records.AccountsRetired():
            state.ledger.retire(record.incarnation_count)
        case records.Left():
            state.has_left = True
        case _:
            assert_never(record)


def estimate_replay_cost(state: PeerState, record: records.Record) -> float:
    """Return about how many passes over the model it takes to apply `record`, and a share's later commit or credit."""
    match record:
        case (
            records.ShareReserved(plan=StripeContent() as stripe)
            | records.ShareReceived(content=StripeContent() as stripe)
        ):
            return 4.0 * (stripe.stop - stripe.start) / state.schema.size
        case records.ShareReserved() | records.ShareReceived():
            return 4.0
        case records.UpdateSaved():
            return len(record.delta.values) / state.schema.size
        case records.InstallmentReleased() | records.PendingMerged() | records.ShareRefined():
            return 2.0
        case _:
            return 0.0


def _start_incarnation(state: PeerState, record: records.Started) -> None:
    chain = state.ledger.chain
    if state.is_joining:
        # Nothing has joined under the old id, and a copy of this disk must not share the new one.
        chain.clear()
    elif len(chain) > 1 and not chain[-1].is_used:
        chain.pop()
    chain.append(Incarnation(record.incarnation, record.started_at, record.resumed))
    for share in state.outgoing.values():
        share.mass = None
    state.partial.clear()


def _adopt(state: PeerState, record: records.Adopted) -> None:
    if record.values is not None:
        state.holding.estimate[:] = record.values
        state.has_adopted = True
    state.holding.weight = state.ledger.joined_weight = state.joined_weight
    state.is_joining = False


def _save_update(state: PeerState, record: records.UpdateSaved) -> None:
    scale = to_float(state.joined_weight) * record.receipt.scale
    state.holding.add_update(record.delta, scale, keeps_estimate=record.is_pending)
    state.receipts.add(record.receipt)
    if record.checkpoint is not None:
        state.checkpoint = record.checkpoint
    state.ledger.head.is_used = True
    state.ledger.head.sequence += UPDATE_INCREMENT
    state.mass_version += 1


def _reserve_share(state: PeerState, record: records.ShareReserved) -> None:
    share_mass, steps = shares.build_share(state.holding, state.schema.bounds, record.weight, record.plan)
    handover_version = state.mass_version if isinstance(record.plan, HandoverPlan) else None
    share = OutgoingShare(record.receiver, record.weight, share_mass, handover_version, steps)
    state.outgoing[state.ledger.head.incarnation, record.number] = share


def _receive_share(state: PeerState, record: records.ShareReceived) -> None:
    share_id, bounds = (record.sender.incarnation, record.number), state.schema.bounds
    share = IncomingShare(
        record.sender, state.ledger.head.incarnation, record.weight, None, record.sender_sequence, record.mixed_at
    )
    if isinstance(record.content, LatticeContent):
        decoding = lattice.decode_points(record.content.data, state.holding.estimate, bounds)
        state.partial[share_id] = PartialShare(share, decoding)
        _stage_if_decoded(state, share_id)
    else:
        _stage_share(state, share_id, share, shares.read_content(record.content, bounds, record.weight))


def _stage_if_decoded(state: PeerState, share_id: ShareId) -> None:
    partial = state.partial[share_id]
    if not partial.decoding.request:
        del state.partial[share_id]
        share_mass = ShareMass(partial.decoding.points, to_float(partial.share.weight))
        _stage_share(state, share_id, partial.share, share_mass)


def _stage_share(state: PeerState, share_id: ShareId, share: IncomingShare, share_mass: ShareMass) -> None:
    share.mass = share_mass
    state.incoming[share_id] = share
    account = state.ledger.get_account(share.receiver_incarnation, share_id[0])
    account.last_staged_number = max(account.last_staged_number, share_id[1])
    state.ledger.head.sequence += SHARE_INCREMENT


def _commit_share(state: PeerState, record: records.ShareCommitted) -> None:
    share, holding = state.outgoing[record.share_id], state.holding
    share_mass, share.mass = _require_mass(share.mass), None
    if share.handover_version == state.mass_version:
        # The share is exactly the holding. Subtracting it would leave rounding noise to hand over again.
        holding.weight, holding.pending = 0, None
    else:
        holding.remove(share_mass, share.weight, keeps_estimate=record.keeps_estimate)
    share.is_committed, share.staged_sequence = True, record.staged_sequence
    state.ledger.get_account(record.share_id[0], share.receiver.incarnation).debited += share.weight
    state.ledger.head.sequence += SHARE_INCREMENT
    state.mass_version += 1


def _credit_share(state: PeerState, record: records.ShareCredited) -> None:
    share = state.incoming[record.share_id]
    share_mass, share.mass = _require_mass(share.mass), None
    share.dormant_since = None
    if record.mode == "hold" and state.held and state.held[-1].weight > 0:
        # One vector holds all stale shares, however many arrive before it is released.
        state.held[-1].mass += share_mass.expand(state.schema.size)
        state.held[-1].weight += share.weight
    elif record.mode == "hold":
        state.held.append(HeldMass(share_mass.expand(state.schema.size), share.weight))
    elif record.mode == "replace":
        state.holding.add_as_estimate(share_mass, share.weight)
    else:
        state.holding.add(share_mass, share.weight, keeps_estimate=record.mode == "defer")
    state.ledger.add_credit(share.receiver_incarnation, record.share_id[0], share.weight)
    if record.inheritance is not None:
        state.ledger.head.late_credits.append(record.inheritance)
    state.ledger.head.sequence += SHARE_INCREMENT
    state.mass_version += 1


def _release_installment(state: PeerState, weight: int) -> None:
    index = next(index for index, held in enumerate(state.held) if (held.weight < 0) == (weight < 0))
    held = state.held[index]
    if weight == held.weight:
        state.holding.add(ShareMass(state.held.pop(index).mass, 1.0), weight)
    else:
        fraction = weight / held.weight
        state.holding.add(ShareMass(held.mass, fraction), weight)
        held.mass *= 1 - fraction
        held.weight -= weight
    state.mass_version += 1


def _roll_back(state: PeerState, record: records.RolledBack) -> None:
    state.ledger.disown(record.fork_depth, record.write_off)
    state.held.insert(0, HeldMass(-record.owed_mass, -record.owed_weight))
    # The other branch decides the fate of every open share of a disowned incarnation. A commit is history that both
    # branches have in common, so this one can still announce it.
    owned = {link.incarnation for link in state.ledger.chain}
    state.incoming = {key: share for key, share in state.incoming.items() if share.receiver_incarnation in owned}
    state.outgoing = {key: share for key, share in state.outgoing.items() if key[0] in owned or share.is_committed}


def _require_mass(share_mass: ShareMass | None) -> ShareMass:
    if share_mass is None:
        raise RuntimeError("the share is already settled")
    return share_mass
