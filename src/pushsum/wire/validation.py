"""Checks received values against the constraints that their fields declare, before any handler reads them."""

from pushsum.base.constraints import compile_check
from pushsum.ledger.handover_records import HandoverRecords, decode_handover_records
from pushsum.ledger.shares import RecordsShare, Share
from pushsum.wire import messages

_check_message = compile_check(messages.Message)
_check_share = compile_check(Share)


def check_message(message: messages.Message, stripe_count: int) -> None:
    """Raise ProtocolError if a field of `message` is out of range."""
    _check_message(message, stripe_count)


def check_handover_records(handover: HandoverRecords, stripe_count: int) -> None:
    """Raise ProtocolError if a share in `handover`, or in records nested in it, is invalid."""
    handovers = [handover]
    while handovers:
        for share in (share for outbox in handovers.pop().outboxes.values() for share in outbox.shares):
            _check_share(share, stripe_count)
            if isinstance(share, RecordsShare):
                handovers.append(decode_handover_records(share))
