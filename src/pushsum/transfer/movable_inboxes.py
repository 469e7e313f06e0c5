"""Which inboxes a suspending peer passes to a successor, and the liabilities that must go with them.

A copy of a disk has the inboxes of its earlier incarnations too, so whoever credits their shares must be liable for a
fork. They therefore move with a partial liability: the disk's chain without the mass that it resumed, which the peer
still owes itself. A leaver's liability can be model-sized, so it stays too, and a partial one moves under a new key.
"""

import random
from collections.abc import Callable
from dataclasses import replace
from typing import TypeVar

from pushsum.base.arrays import Buffer
from pushsum.ledger.handover_records import HandoverRecords
from pushsum.ledger.ledger import Ledger, Liability
from pushsum.ledger.shares import Inbox
from pushsum.ledger.state import PeerState
from pushsum.transfer.handover_batches import pack_liability, split_inboxes

_Entry = TypeVar("_Entry", Inbox, Liability)


def list_movable_inboxes(state: PeerState, expected_since: float) -> dict[int, Inbox]:
    """Return the inbox of the running incarnation, and the others on which a share is expected.

    One is expected on each inherited inbox, whose senders are unknown. On an own inbox, that takes a masked upload that
    may be refunded, or an end no earlier than the local time `expected_since`. An inbox with staged mass stays.
    """
    staged_receivers = {each.receiver_incarnation for each in state.staged.values()}
    uploaders = {key.sender for key, each in state.outboxes.items() if key.is_upload and each.count_open_shares()}
    return {
        key: inbox
        for key, inbox in state.ledger.inboxes.items()
        if key not in staged_receivers
        and (inbox.ended_at is None or inbox.ended_at >= expected_since or inbox.former_holders or key in uploaders)
    }


def list_required_liabilities(ledger: Ledger, inboxes: dict[int, Inbox]) -> dict[int, Liability]:
    """Return a partial liability for each chain on which `inboxes` depend, directly or through another liability."""
    liabilities: dict[int, Liability] = {}
    entries: list[Inbox | Liability] = [*inboxes.values()]
    while entries:
        for key in ledger.find_holder_depths(entries.pop()):
            if key is None and ledger.head.incarnation not in liabilities:
                liabilities[ledger.head.incarnation] = _make_partial(Liability(ledger.chain))
            elif key is not None and key not in liabilities:
                liabilities[key] = _make_partial(ledger.liabilities[key])
                entries.append(liabilities[key])
    return liabilities


def pack_inboxes(
    state: PeerState, inboxes: dict[int, Inbox], load_blob: Callable[[str], Buffer], rng: random.Random
) -> list[HandoverRecords]:
    """Return the records that pass `inboxes` to a successor, after their liabilities."""
    held, liabilities = state.ledger.liabilities, list_required_liabilities(state.ledger, inboxes)
    new_keys = {key: rng.getrandbits(63) for key in liabilities if key in held and not held[key].is_partial}

    def rename_holders(entry: _Entry) -> _Entry:
        return replace(
            entry, former_holders={new_keys.get(key, key): each for key, each in entry.former_holders.items()}
        )

    handovers = [pack_liability(state, key, liability, load_blob) for key, liability in liabilities.items()]
    return [
        replace(
            handover,
            liabilities={new_keys.get(key, key): rename_holders(each) for key, each in handover.liabilities.items()},
            inboxes={key: rename_holders(each) for key, each in handover.inboxes.items()},
        )
        for handover in (*handovers, *split_inboxes(state, inboxes, load_blob))
    ]


def _make_partial(liability: Liability) -> Liability:
    if liability.is_partial:
        return liability
    return replace(liability, chain=[replace(entry, resumed=[]) for entry in liability.chain], is_partial=True)
