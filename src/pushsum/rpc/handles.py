"""The two ends of a call, as the layers above see them: the caller's `Call` and the callee's `Request`."""

import enum
from collections.abc import Callable, Sequence
from typing import Generic, TypeVar

from pushsum.overlay.connections import Contact

B = TypeVar("B")


class CallState(enum.Enum):
    PENDING = enum.auto()
    ANSWERED = enum.auto()
    REFUSED = enum.auto()
    FAILED = enum.auto()
    CANCELLED = enum.auto()


class RequestState(enum.Enum):
    PENDING = enum.auto()
    # The caller has yet to download the reply.
    ANSWERED = enum.auto()
    DELIVERED = enum.auto()
    REFUSED = enum.auto()
    ABANDONED = enum.auto()


class Call(Generic[B]):
    """An outbound call. `reply` and `payloads` are set together, when `state` becomes ANSWERED."""

    def __init__(self, contact: Contact, on_cancel: Callable[[], None]) -> None:
        self.contact = contact
        self.state = CallState.PENDING
        self.reply: B | None = None
        self.payloads: list[bytes] = []
        self._on_cancel: Callable[[], None] | None = on_cancel

    @property
    def is_finished(self) -> bool:
        return self.state is not CallState.PENDING

    def cancel(self) -> None:
        """End the call unless it is finished. The callee may still receive the request."""
        if (on_cancel := self._on_cancel) is not None:
            self.record_result(CallState.CANCELLED)
            on_cancel()

    def record_result(self, state: CallState, reply: B | None = None, payloads: Sequence[bytes] = ()) -> None:
        """Finish the call. Only this package calls it."""
        assert not self.is_finished
        # The callback may be part of a reference cycle, which would keep the payloads until a garbage collection.
        self.state, self.reply, self.payloads, self._on_cancel = state, reply, list(payloads), None


class Request(Generic[B]):
    """An inbound call with complete `payloads`. Answer it once, at any time, with `send_reply` or `refuse`."""

    def __init__(
        self,
        sender: Contact,
        body: B,
        payloads: list[bytes],
        on_reply: Callable[[B, Sequence[bytes]], RequestState],
        on_refuse: Callable[[], None],
    ) -> None:
        self.sender = sender
        self.body = body
        self.payloads = payloads
        self.state = RequestState.PENDING
        self._on_reply = on_reply
        self._on_refuse = on_refuse

    @property
    def is_abandoned(self) -> bool:
        """Whether the caller has cancelled the call or has stopped polling, before the reply was delivered."""
        return self.state is RequestState.ABANDONED

    @property
    def is_delivered(self) -> bool:
        """Whether the caller has released a chunked reply. It is true at once for an inline reply."""
        return self.state is RequestState.DELIVERED

    def send_reply(self, body: B, payloads: Sequence[bytes] = ()) -> None:
        """Answer the request unless it is abandoned. Raise RuntimeError if it is already answered or refused."""
        if self.state is RequestState.PENDING:
            self.state = self._on_reply(body, payloads)
        elif not self.is_abandoned:
            raise RuntimeError(f"send_reply requires the state PENDING, got {self.state.name}")

    def refuse(self) -> None:
        """Fail the call, unless it has ended. This also withdraws a reply that is not yet delivered."""
        if self.state in (RequestState.PENDING, RequestState.ANSWERED):
            self.state = RequestState.REFUSED
            self._on_refuse()

    def record_release(self, *, is_delivered: bool) -> None:
        """Record that the caller has ended the call. Only this package calls it."""
        is_answered = self.state is RequestState.ANSWERED
        self.state = RequestState.DELIVERED if is_delivered and is_answered else RequestState.ABANDONED
