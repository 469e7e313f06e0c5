"""The transitions that move a share: commit, credit and acknowledgment.

    sender:    holding --commit--> outbox --acknowledgment--> forgotten
    receiver:  number > cursor --credit--> holding

An acknowledgment from another incarnation than the one addressed may come from a clone, so the outbox keeps the share
until it expires. No transition returns a share to its sender.
"""

from collections.abc import Callable, Sequence
from dataclasses import replace

import numpy as np

from pushsum.base.arrays import Buffer, Float64Array
from pushsum.codec.vectors import MAX_MAGNITUDE, decode_vector, encode_exact, read_vector
from pushsum.errors import ProtocolError
from pushsum.ledger import records
from pushsum.ledger.channels import Channel
from pushsum.ledger.handover_records import HandoverRecords, decode_handover_records
from pushsum.ledger.ledger import Liability
from pushsum.ledger.lineage import SHARE_INCREMENT
from pushsum.ledger.records import Location
from pushsum.ledger.shares import (
    Contact,
    Inbox,
    MassShare,
    Outbox,
    Publish,
    PublishShare,
    RawBlock,
    RecordsShare,
    Share,
    ShareKind,
    WeightShare,
    get_stripe,
    get_weight,
    is_audited,
    read_block,
)
from pushsum.ledger.staged_shares import add_staged_mass, get_staged_id
from pushsum.ledger.state import PeerState, load_shares
from pushsum.ledger.weights import to_float
from pushsum.tensors.stripes import Stripe


def commit_share(state: PeerState, record: records.ShareCommitted) -> None:
    share, holding = record.share, state.holding
    if isinstance(share, MassShare):
        stripe, values, scale = read_block(share.block, state.stripes)
        (holding.add_to_sum if record.source is Location.SUM else holding.add_pending)(stripe, values, -scale)
    elif isinstance(share, WeightShare):
        _add_excess(state, share, -to_float(share.weight))
        holding.weight -= share.weight
        account = state.ledger.get_account(state.ledger.head.incarnation, record.receiver.incarnation)
        account.debited += share.weight
        account.unacknowledged += share.weight
    elif isinstance(share, RecordsShare):
        _remove_records(state, decode_handover_records(share), record.receiver)
    append_share(state, record.receiver, share)


def commit_pending(state: PeerState, record: records.PendingCommitted) -> None:
    state.holding.private_stripe_bits = 0
    for stripe in state.stripes:
        state.holding.release_sum(stripe)
        if (values := state.holding.pending.pop(stripe.index, None)) is not None and values.any():
            block = RawBlock(stripe.index, record.scale, np.divide(values, record.scale, out=values))
            append_share(state, record.receiver, MassShare(ShareKind.RETURN, block))


def publish_stripe(state: PeerState, record: records.StripePublished) -> None:
    stripe, change = _read_publish(state, record.publish)
    state.holding.add_to_sum(stripe, change, -to_float(sum(member.weight for member in state.counted)))
    for member in state.counted:
        if member.contact.peer_id == state.ledger.peer_id:
            preserve_stripe(state, stripe)
            state.holding.install(stripe, change, record.publish.grid_steps, member.weight)
        else:
            append_share(state, member.contact, PublishShare(record.publish, member.weight))


def credit_share(state: PeerState, record: records.ShareCredited) -> None:
    share, holding, channel = record.share, state.holding, record.channel
    inbox = state.ledger.inboxes[channel.receiver]
    add = holding.add_to_sum if record.destination is Location.SUM else holding.add_pending
    if isinstance(share, MassShare) and share.provisional_account and record.destination is Location.PROVISIONAL:
        holding.inherit_provisional_mass(*read_block(share.block, state.stripes), share.provisional_account)
    elif isinstance(share, MassShare):
        add(*read_block(share.block, state.stripes))
        if share.kind is ShareKind.WITHHELD and record.destination is Location.PENDING:
            holding.private_stripe_bits |= 1 << share.block.stripe_index
    elif isinstance(share, PublishShare):
        stripe, change = _read_publish(state, share.publish)
        if record.destination is Location.ESTIMATE:
            preserve_stripe(state, stripe)
            holding.install(stripe, change, share.publish.grid_steps, share.counted_weight)
        else:
            add(stripe, change, to_float(share.counted_weight))
    elif isinstance(share, WeightShare):
        _add_excess(state, share, to_float(share.weight))
        _credit_weight(state, channel, share.weight)
    elif isinstance(share, RecordsShare):
        _add_records(state, decode_handover_records(share), channel.sender, inbox.holder_incarnation)
    elif (staged_id := get_staged_id(channel, share)) and (staged := state.staged.pop(staged_id, None)):
        blocks = (read_block(block, state.stripes) for block in record.staged_blocks)
        add_staged_mass(holding, state.stripes, staged, blocks)
        _credit_weight(state, channel, staged.weight)
    number = inbox.cursors[channel.cursor_key] = inbox.cursors.get(channel.cursor_key, 0) + 1
    if is_audited(share):
        inbox.audit_cursors[channel.cursor_key] = number
    state.ledger.head.sequence += SHARE_INCREMENT


def acknowledge_shares(state: PeerState, record: records.SharesAcknowledged) -> None:
    outbox = state.outboxes[record.channel]
    outbox.acknowledged_number, outbox.acknowledger_incarnation = record.number, record.acknowledger_incarnation
    if record.acknowledger_incarnation != record.channel.receiver:
        # The wait for the original of a clone starts now, however old the commit is.
        outbox.committed_at = state.clock.local_time
        return
    if record.is_caught_up:
        outbox.waiting_since = state.clock.local_time
    count = record.number - outbox.first_number + 1
    if (account := state.ledger.accounts.get(record.channel)) is not None:
        account.unacknowledged -= sum(map(get_weight, outbox.shares[:count]))
    del outbox.shares[:count]
    outbox.first_number += count
    if not outbox.shares:
        del state.outboxes[record.channel]


def preserve_stripe(state: PeerState, stripe: Stripe) -> None:
    """Copy the stripe's estimate, which is about to change, into the weight shares that refer to it."""
    for outbox in state.outboxes.values():
        for index, share in enumerate(outbox.shares):
            if isinstance(share, WeightShare):
                outbox.shares[index] = attach_stripes(state, share, [stripe])


def detach_shares(state: PeerState, outbox: Outbox, load_blob: Callable[[str], Buffer]) -> list[Share]:
    """Return all shares of `outbox` in a form that needs nothing else of `state`."""
    shares = load_shares(outbox, load_blob)
    return [attach_stripes(state, each, state.stripes) if isinstance(each, WeightShare) else each for each in shares]


def attach_stripes(state: PeerState, share: WeightShare, stripes: Sequence[Stripe]) -> WeightShare:
    """Return `share`, from an outbox, in a form that does not refer to those stripes of the sender's estimate."""
    copies: dict[int, Buffer] = {
        stripe.index: encode_exact(stripe.select(state.holding.estimate), stripe.bounds)
        for stripe in stripes
        if stripe.index not in share.copies
    }
    return replace(share, copies=share.copies | copies)


def append_share(state: PeerState, receiver: Contact, share: Share, channel: Channel | None = None) -> None:
    """Put `share` in the outbox of `channel`, which defaults to the ordinary channel to `receiver`."""
    ledger, now = state.ledger, state.clock.local_time
    channel = channel or Channel(ledger.head.incarnation, receiver.incarnation)
    number = ledger.committed_counts[channel.commit_key] = ledger.committed_counts.get(channel.commit_key, 0) + 1
    if (outbox := state.outboxes.get(channel)) is None:
        outbox = state.outboxes[channel] = Outbox(receiver, now, number, waiting_since=now)
    outbox.shares.append(share)
    outbox.committed_at = now
    ledger.head.sequence += SHARE_INCREMENT


def _read_publish(state: PeerState, publish: Publish) -> tuple[Stripe, Float64Array]:
    stripe, steps = get_stripe(state.stripes, publish.stripe_index), publish.grid_steps
    is_valid = steps.dtype == np.float64 and len(steps) == len(stripe.bounds) - 1
    if not (is_valid and all(0 <= step <= MAX_MAGNITUDE for step in steps.tolist())):
        raise ProtocolError(f"the grid steps of a publish of stripe {stripe.index} are invalid")
    return stripe, read_vector(publish.data, stripe.bounds)


def _add_excess(state: PeerState, share: WeightShare, scale: float) -> None:
    """Add `scale * (share.copies - estimate)` to the pending mass. A change of the weight moves the rest."""
    stripes = [get_stripe(state.stripes, index) for index in share.copies]
    # The first pass only validates, since keeping the decoded stripes would take a model's worth of memory.
    for stripe in stripes:
        decode_vector(share.copies[stripe.index], stripe.bounds)
    for stripe in stripes:
        excess = decode_vector(share.copies[stripe.index], stripe.bounds) - stripe.select(state.holding.estimate)
        state.holding.add_pending(stripe, excess, scale)


def _credit_weight(state: PeerState, channel: Channel, weight: int) -> None:
    ledger, (sender, receiver) = state.ledger, channel
    holder = ledger.inboxes[receiver].holder_incarnation
    state.holding.weight += weight
    # The audit counts weight that was sent to a leaver or a retired incarnation as departed, so it returns from 0,
    # which is no incarnation.
    is_retired = any(entry.incarnation == holder for entry in ledger.chain[: ledger.retired_count])
    ledger.get_account(holder, sender if holder == receiver and not is_retired else 0).credited += weight


def _remove_records(state: PeerState, handover: HandoverRecords, successor: Contact) -> None:
    ledger = state.ledger
    for channel in handover.outboxes:
        # A large outbox is committed in parts, all in one batch.
        state.outboxes.pop(channel, None)
    for incarnation in handover.inboxes:
        del ledger.inboxes[incarnation]
        ledger.inbox_successors[incarnation] = successor, state.clock.local_time
    for staged_key in handover.staged:
        del state.staged[staged_key]
    for key, liability in handover.liabilities.items():
        if ledger.liabilities.pop(key, None) is None and not liability.is_partial:
            for entry in ledger.chain:
                entry.resumed = []


def _add_records(state: PeerState, handover: HandoverRecords, leaver_incarnation: int, holder_incarnation: int) -> None:
    ledger, now = state.ledger, state.clock.local_time

    def list_holders(entry: Inbox | Liability) -> dict[int, int]:
        return entry.former_holders | {leaver_incarnation: entry.holder_incarnation}

    ledger.joins.update(handover.joins)
    for lineage in handover.archived_lineages:
        ledger.archive_lineage(lineage)
    for channel, outbox in handover.outboxes.items():
        known = state.outboxes.get(channel)
        if known is None or known.last_number < outbox.last_number:
            state.outboxes[channel] = _join_outboxes(
                known, replace(outbox, committed_at=now, waiting_since=now + outbox.waiting_since)
            )
        else:
            state.outboxes[channel] = _join_outboxes(outbox, known)
    for incarnation, inbox in handover.inboxes.items():
        ended_at = now + min(0.0, inbox.ended_at or 0.0)
        inherited = Inbox(holder_incarnation, ended_at, former_holders=list_holders(inbox), key=inbox.key)
        if ledger.is_forfeited(inherited):
            continue
        # Two copies of one disk can both leave.
        own = ledger.inboxes.setdefault(incarnation, inherited)
        for cursors, other in ((own.cursors, inbox.cursors), (own.audit_cursors, inbox.audit_cursors)):
            cursors.update((sender, max(number, cursors.get(sender, 0))) for sender, number in other.items())
    state.staged.update(handover.staged)
    for key, liability in handover.liabilities.items():
        holders = {} if key == leaver_incarnation else list_holders(liability)
        received_at = now - max(0.0, liability.age_s)
        entry = Liability(liability.chain, holder_incarnation, received_at, holders, is_partial=liability.is_partial)
        if not ledger.is_forfeited(entry):
            ledger.liabilities[key] = entry


def _join_outboxes(earlier: Outbox | None, later: Outbox) -> Outbox:
    """Return `later`, preceded by the shares of another part of the same channel where the two adjoin."""
    if earlier is None or later.archived or not earlier.first_number < later.first_number <= earlier.last_number + 1:
        return later
    shares = earlier.shares + later.list_shares_after(earlier.last_number)
    return replace(later, first_number=earlier.first_number, shares=shares, archived=earlier.archived)
