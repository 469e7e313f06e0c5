"""One channel of `transfer/transfers.py`, with its disks and an unreliable network.

A message that was sent stays in the network, so it can arrive at any time, in any order, repeatedly or never.
The mixing model relies on the result: a channel credits each share once, in order.
"""

import enum
from typing import NamedTuple


class Defect(enum.Enum):
    SEND_BEFORE_SYNC = enum.auto()
    ACKNOWLEDGE_BEFORE_SYNC = enum.auto()
    IGNORE_CURSOR = enum.auto()
    REFUND_ON_TIMEOUT = enum.auto()


class Sender(NamedTuple):
    committed_number: int = 0
    acknowledged_number: int = 0

    def list_outbox(self):
        return tuple(range(self.acknowledged_number + 1, self.committed_number + 1))


class State(NamedTuple):
    sender: Sender = Sender()
    saved_sender: Sender = Sender()
    # The numbers of the credited shares. The cursor is their count.
    credited: tuple = ()
    saved_credited: tuple = ()
    deliveries: frozenset = frozenset()
    acknowledgments: frozenset = frozenset()


class ChannelModel:
    initial_state = State()

    def __init__(self, share_count, defect=None, max_delivery_share_count=2):
        self._share_count = share_count
        self._defect = defect
        self._max_delivery_share_count = max_delivery_share_count
        self.invariants = [self.check_exactly_once, self.check_conservation, self.check_completion]

    def list_transitions(self, state):
        sender, defect = state.sender, self._defect
        if sender.committed_number < self._share_count:
            yield "commit", state._replace(sender=sender._replace(committed_number=sender.committed_number + 1))
        yield "sender syncs", state._replace(saved_sender=sender)
        yield "receiver syncs", state._replace(saved_credited=state.credited)
        yield "sender restarts", state._replace(sender=state.saved_sender)
        yield "receiver restarts", state._replace(credited=state.saved_credited)
        is_saved = sender.committed_number == state.saved_sender.committed_number
        if (delivery := self._build_delivery(sender)) and (is_saved or defect is Defect.SEND_BEFORE_SYNC):
            yield f"send {delivery}", state._replace(deliveries=state.deliveries | {delivery})
        if delivery and defect is Defect.REFUND_ON_TIMEOUT:
            yield "refund", state._replace(sender=sender._replace(committed_number=sender.committed_number - 1))
        for delivery in sorted(state.deliveries):
            yield f"receive {delivery}", state._replace(credited=self._credit_shares(state.credited, delivery))
        if state.credited and (state.credited == state.saved_credited or defect is Defect.ACKNOWLEDGE_BEFORE_SYNC):
            cursor = len(state.credited)
            yield f"acknowledge {cursor}", state._replace(acknowledgments=state.acknowledgments | {cursor})
        for number in sorted(state.acknowledgments):
            if number > sender.acknowledged_number:
                acknowledged = sender._replace(acknowledged_number=min(number, sender.committed_number))
                yield f"receive acknowledgment {number}", state._replace(sender=acknowledged)

    def format_state(self, state):
        return (
            f"outbox {state.sender.list_outbox()}, saved {state.saved_sender.list_outbox()}; "
            f"credited {state.credited}, saved {state.saved_credited}"
        )

    def check_exactly_once(self, state):
        is_sequence = state.credited == tuple(range(1, len(state.credited) + 1))
        return None if is_sequence else f"Exactly once: credited {state.credited}"

    def check_conservation(self, state):
        """On disk, each share is in exactly one of: the sender's holding, its outbox above the cursor, the receiver."""
        uncommitted = range(state.saved_sender.committed_number + 1, self._share_count + 1)
        in_flight = [number for number in state.saved_sender.list_outbox() if number > len(state.saved_credited)]
        numbers = sorted([*uncommitted, *in_flight, *state.saved_credited])
        return None if numbers == list(range(1, self._share_count + 1)) else f"Conservation: disks hold {numbers}"

    def check_completion(self, state):
        sender, credited = state.sender, state.credited
        for _ in range(self._share_count):
            if delivery := self._build_delivery(sender):
                credited = self._credit_shares(credited, delivery)
                sender = sender._replace(acknowledged_number=len(credited))
        return f"Completion: outbox {sender.list_outbox()} remains" if sender.list_outbox() else None

    def _build_delivery(self, sender):
        return sender.list_outbox()[: self._max_delivery_share_count]

    def _credit_shares(self, credited, delivery):
        credited_count = 0 if self._defect is Defect.IGNORE_CURSOR else len(credited) - delivery[0] + 1
        return credited + delivery[credited_count:] if credited_count >= 0 else credited
