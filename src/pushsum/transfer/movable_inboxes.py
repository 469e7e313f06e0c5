"""Which inboxes a suspending peer passes to a successor, and the liabilities that must go with them.

A copy of a disk has the inboxes of its earlier incarnations too, so whoever credits their shares must be liable for a
fork. They therefore move with a partial liability: the disk's chain without the mass that it resumed, which the peer
still owes itself. An inbox for which a leaver's liability answers stays, since that liability can be model-sized.
"""

from dataclasses import replace

from pushsum.ledger.ledger import Ledger, Liability
from pushsum.ledger.shares import Inbox
from pushsum.ledger.state import PeerState


def list_movable_inboxes(state: PeerState, cutoff: float, *, has_earlier_senders: bool) -> dict[int, Inbox]:
    """Return the inboxes that need no liability, and the others on which a share is expected.

    One is expected only on an inbox that ended after the local time `cutoff`. On those of this disk's own incarnations,
    that takes `has_earlier_senders`, or a masked upload that may be refunded.
    """
    ledger = state.ledger
    staged_receivers = {each.receiver_incarnation for each in state.staged.values()}
    uploaders = {key.sender for key, each in state.outboxes.items() if key.is_upload and each.count_open_shares()}
    partial_keys = {key for key, each in ledger.liabilities.items() if each.is_partial}
    movable, dependent, is_dependent_open = {}, {}, False
    for incarnation, inbox in ledger.inboxes.items():
        is_recent = inbox.ended_at is not None and inbox.ended_at > cutoff
        is_open = is_recent and bool(inbox.former_holders or has_earlier_senders or incarnation in uploaders)
        is_held_by_head = inbox.holder_incarnation == ledger.head.incarnation
        if not (is_open or is_held_by_head or inbox.former_holders):
            continue
        keys = _list_liability_keys(ledger, inbox)
        if keys & partial_keys:
            dependent[incarnation] = inbox
            is_dependent_open |= is_open
        elif not keys and incarnation not in staged_receivers and (is_open or is_held_by_head):
            movable[incarnation] = inbox
    # The partial liabilities move together, and with every inbox that depends on one.
    entries: list[Inbox | Liability] = [*dependent.values(), *(ledger.liabilities[key] for key in partial_keys)]
    is_closed_set = all(_list_liability_keys(ledger, each) <= partial_keys for each in entries)
    return movable | dependent if is_dependent_open and is_closed_set else movable


def list_required_liabilities(ledger: Ledger, inboxes: dict[int, Inbox]) -> dict[int, Liability]:
    """Return the liabilities that must precede `inboxes`, a result of `list_movable_inboxes`."""
    liabilities = {}
    if any(_list_liability_keys(ledger, each) for each in inboxes.values()):
        liabilities = {key: each for key, each in ledger.liabilities.items() if each.is_partial}
    entries: list[Inbox | Liability] = [*inboxes.values(), *liabilities.values()]
    if any(None in ledger.find_holder_depths(each) for each in entries):
        chain = [replace(entry, resumed=[]) for entry in ledger.chain]
        liabilities[ledger.head.incarnation] = Liability(chain, is_partial=True)
    return liabilities


def _list_liability_keys(ledger: Ledger, entry: Inbox | Liability) -> set[int]:
    return {key for key in ledger.find_holder_depths(entry) if key is not None}
