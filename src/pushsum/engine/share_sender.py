"""Delivers each share of a leaver's rounding remainder once. `remainder_handover.py` draws them.

The sender saves a share with its receiver before the call, and subtracts it from its remainder at the confirmation. It
repeats an open share after a restart or a cancelled leave, and the receiver recognizes its id. If the receiver
cannot be reached, the share goes to another, together with that doubt. The second receiver asks the first once they are
connected, and subtracts the share if both have saved it.
"""

import math
from collections.abc import Sequence

from pushsum.accounts.records import RemainderAdded, ShareClosed, ShareOpened
from pushsum.accounts.remainder_shares import OpenShare, ShareDoubt
from pushsum.base.contacts import Contact
from pushsum.errors import ProtocolError
from pushsum.roster.context import Context
from pushsum.roster.neighbors import Neighbors
from pushsum.rpc.calls import Call, Request
from pushsum.rpc.handles import CallState
from pushsum.wire.messages.handover import Confirmation, RemainderShare
from pushsum.wire.messages.shares import CallBody


class ShareSender:
    def __init__(self, context: Context, neighbors: Neighbors) -> None:
        self._context = context
        self._neighbors = neighbors
        # By share id.
        self._calls: dict[int, Call[CallBody]] = {}
        self._retry_at = -math.inf
        # The shares that receivers have confirmed in this run.
        self.confirmed_ids: set[int] = set()
        # By share id, those whose receivers could not be reached.
        self.doubts: dict[int, ShareDoubt] = {}

    def send_share(
        self, receiver: Contact, payloads: list[bytes], doubt: ShareDoubt | None, *, has_update: bool
    ) -> int:
        """Return the id of the new share, which is in `ReplicaState.open_shares` until its outcome is decided."""
        share = OpenShare(self._context.rng.getrandbits(63), receiver, has_update, tuple(payloads), doubt)
        self._context.save_record(ShareOpened(share))
        self._start_call(share)
        return share.share_id

    def advance(self) -> None:
        for share_id in self._calls.keys() - self._context.state.open_shares.keys():
            self._calls.pop(share_id).cancel()
        for share in list(self._context.state.open_shares.values()):
            if (call := self._calls.get(share.share_id)) is None:
                if self._may_call(share) and self._context.clock.is_due(self._retry_at):
                    self._start_call(share)
            elif call.is_finished:
                self._finish_call(share, self._calls.pop(share.share_id))

    def _may_call(self, share: OpenShare) -> bool:
        """The receiver of an inherited share has probably vanished, so it is not dialed."""
        if not share.is_inherited:
            return bool(self._neighbors.list_available())
        connection = self._context.connections.get_by_peer_id(share.receiver.peer_id)
        return connection is not None and connection.can_mix

    def _start_call(self, share: OpenShare) -> None:
        context, body = self._context, RemainderShare(share.has_update, share.share_id, share.doubt)
        connection = context.connections.get_by_peer_id(share.receiver.peer_id)
        contact = share.receiver if connection is None else connection.contact
        self._calls[share.share_id] = context.calls.start_call(
            contact, body, () if share.is_inherited else share.payloads
        )

    def _finish_call(self, share: OpenShare, call: Call[CallBody]) -> None:
        context, connection = self._context, self._context.connections.get_by_peer_id(share.receiver.peer_id)
        has_restarted = connection is not None and connection.contact.incarnation != call.contact.incarnation
        if call.state is CallState.FAILED and (
            share.is_inherited or has_restarted or not self._neighbors.list_available()
        ):
            self._retry_at = context.clock.now + context.clock.failure_retry_s
            context.clock.schedule(self._retry_at)
            return
        if call.reply is not None:
            _add_share(context, share.payloads, -1.0, has_update=share.has_update)
            self.confirmed_ids.add(share.share_id)
        elif call.state is CallState.FAILED:
            self.doubts[share.share_id] = ShareDoubt(share.share_id, share.receiver.peer_id)
        context.save_record(ShareClosed(share.share_id, is_receiver=False))


def accept_remainder_share(context: Context, request: Request[CallBody], body: RemainderShare) -> None:
    """Add the share to this peer's remainders and confirm it, or raise ProtocolError."""
    if len(request.payloads) != (count := len(context.state.stripes)):
        raise ProtocolError(f"a RemainderShare must have {count} payloads, got {len(request.payloads)}")
    doubt = body.doubt
    if doubt is None or doubt.share_id not in context.state.received_share_ids:
        _add_share(context, request.payloads, 1.0, has_update=body.has_update)
    context.save_record(ShareClosed(body.share_id, is_receiver=True))
    if doubt is not None and doubt.receiver_id != context.state.peer_id:
        # Each takes a byte a value, for good if its receiver was uninstalled, so only the latest is kept.
        for share in [each for each in context.state.open_shares.values() if each.is_inherited]:
            context.save_record(ShareClosed(share.share_id, is_receiver=False))
        receiver, payloads = Contact(doubt.receiver_id, 0, None), tuple(request.payloads)
        context.save_record(
            ShareOpened(OpenShare(doubt.share_id, receiver, body.has_update, payloads, is_inherited=True))
        )
    request.send_reply(Confirmation())


def _add_share(context: Context, payloads: Sequence[bytes], factor: float, *, has_update: bool) -> None:
    for index, data in enumerate(payloads):
        # As in `AuthorLog.drop_join_remainder`.
        if has_update or not context.state.progress[index].branches:
            context.save_record(RemainderAdded(index, data, factor, has_update))
