"""Keeps the remainders of one stripe's rounded blocks, on the owner's disk and on one neighbor's.

A remainder has a label whose author is its account, so it counts once like any entry. The owner returns it in a final
sum. If the owner falls silent, the neighbor submits its copy as an entry that is in doubt for good. That stays in a
tentative sum, which the owner's return makes void.
"""

import math
from dataclasses import replace

from pushsum.accounts.account import AccountSet, Head, Remainder
from pushsum.accounts.block_rounding import is_remainder_excessive, round_block
from pushsum.accounts.records import EntryAdded, RemainderSaved
from pushsum.accounts.sums import UNKNOWN_ACCOUNT_ID, Sum, SumHeader, decode_mass
from pushsum.errors import ProtocolError
from pushsum.roster.context import Context
from pushsum.roster.neighbors import Neighbor, Neighbors
from pushsum.roster.owners import OwnerTracker
from pushsum.rpc.calls import Call, Request
from pushsum.wire.messages.collections import Capability
from pushsum.wire.messages.handover import Confirmation, RemainderCopy
from pushsum.wire.messages.shares import CallBody

# An idle owner repeats the copy this often, since the last neighbor may have gone.
_COPY_INTERVAL_ROUNDS = 360
_UNREACHABLE_HEIGHT = 2**62


class RemainderKeeper:
    def __init__(self, context: Context, neighbors: Neighbors, tracker: OwnerTracker, stripe_index: int) -> None:
        self._context = context
        self._neighbors = neighbors
        self._tracker = tracker
        self._stripe = context.state.stripes[stripe_index]
        self._call: Call[CallBody] | None = None
        self._copy_at = -math.inf

    @property
    def _accounts(self) -> AccountSet:
        return self._context.state.accounts[self._stripe.index]

    @property
    def _held(self) -> dict[int, bytes]:
        return self._context.state.logs[self._stripe.index].block_remainders

    def encode_block(self, head: Head, added: Sum) -> tuple[Head, SumHeader, bytes]:
        """Return the head, header and data of a block with the final sum `added` and the held remainders."""
        context, bounds, returned = self._context, self._stripe.bounds, self._list_held(head.account_id)
        total = added
        for block_id, each in returned.items():
            total += Sum(SumHeader(each.manifest), decode_mass(self._held[block_id], bounds))
        # The halves of pairs use the whole error budget.
        may_round = len(added.mass) and context.settings.mixing != "pairs" and self._list_recipients()
        tolerance = context.settings.agreement_tolerance if may_round else 0.0
        rounded = round_block(context.state, self._stripe.index, tolerance, added.mass, total)
        remainders = {key: each for key, each in head.remainders.items() if key not in returned}
        if rounded.remainder:
            stops = [each.label + 1 for each in head.remainders.values() if each.author_id == head.account_id]
            label = max([self._accounts.final_header.manifest.get_stop(head.account_id), *stops])
            remainders[head.block_id] = Remainder(head.account_id, label, rounded.share)
            context.save_record(RemainderSaved(self._stripe.index, head.block_id, rounded.remainder))
            if self._call is not None:
                self._call.cancel()
            self._call, self._copy_at = None, -math.inf
        return replace(head, remainders=remainders), total.header, rounded.data

    def must_return(self, account_id: int, *, has_changed: bool) -> bool:
        """Return whether a remainder of `account_id` is too large. `has_changed` is whether the accounts have."""
        state, index, tolerance = self._context.state, self._stripe.index, self._context.settings.agreement_tolerance
        return bool(has_changed or state.progress[index].branches) and any(
            is_remainder_excessive(state, index, tolerance, each.share, self._held[block_id])
            for block_id, each in self._list_held(account_id).items()
        )

    def handle_request(self, request: Request[CallBody], body: RemainderCopy) -> None:
        if len(request.payloads) != 1 or not len(decode_mass(request.payloads[0], self._stripe.bounds)):
            raise ProtocolError("a RemainderCopy must have one payload that is not empty")
        self._context.save_record(RemainderSaved(self._stripe.index, body.block_id, request.payloads[0]))
        request.send_reply(Confirmation())

    def advance(self) -> None:
        if not self._held:
            return
        for account_id, account in self._accounts.by_id.items():
            if not (held := self._list_held(account_id)):
                continue
            if account.head.owner_id == self._context.state.peer_id:
                self._send_copy(next(reversed(held)))
                continue
            is_silent = self._tracker.route is not None and not self._tracker.is_alive(account_id)
            # An owner that has rounded a later block without returning a remainder has lost it.
            latest_id = next(reversed(account.head.remainders))
            self._submit_copies(account_id, {key: each for key, each in held.items() if is_silent or key != latest_id})

    def _list_held(self, account_id: int) -> dict[int, Remainder]:
        """Return, by block id, the remainders that the account lacks and that this peer has."""
        account = self._accounts.by_id.get(account_id)
        return {key: each for key, each in account.head.remainders.items() if key in self._held} if account else {}

    def _list_recipients(self) -> list[Neighbor]:
        min_capability = max([Capability.RELAYED, *(each.capability for each in self._neighbors.linked)])
        return [each for each in self._neighbors.linked if each.capability >= min_capability]

    def _send_copy(self, block_id: int) -> None:
        context, clock = self._context, self._context.clock
        if (call := self._call) is not None and call.is_finished:
            delay_s = clock.failure_retry_s if call.reply is None else _COPY_INTERVAL_ROUNDS * clock.period_s
            self._call, self._copy_at = None, clock.now + delay_s
        if self._call is None and clock.is_due(self._copy_at) and (recipients := self._list_recipients()):
            contact, body = context.rng.choice(recipients).contact, RemainderCopy(self._stripe.index, block_id)
            self._call = context.calls.start_call(contact, body, [self._held[block_id]])

    def _submit_copies(self, account_id: int, remainders: dict[int, Remainder]) -> None:
        log, manifest = self._context.state.logs[self._stripe.index], self._accounts.final_header.manifest
        for entry in log.list_remainder_entries(remainders):
            if entry.entry_id not in log.list_entry_ids() and not entry.entry_id.is_in(manifest):
                # The slot of its account gives it a tentative sum of its own, which no other owner's return voids.
                slots = {UNKNOWN_ACCOUNT_ID: 1, account_id: _UNREACHABLE_HEIGHT}
                # A snapshot stores a shared buffer once, and must be the same after a replay.
                data = bytes(bytearray(entry.data))
                self._context.save_record(EntryAdded(self._stripe.index, replace(entry, data=data, slots=slots)))
                self._context.counters["remainders_sealed"] += 1
