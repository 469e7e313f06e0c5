from dataclasses import replace

import pytest

from pushsum.errors import ProtocolError
from pushsum.ledger.channels import Channel
from pushsum.ledger.handover_records import HandoverRecords, decode_handover_records, encode_handover_records
from pushsum.ledger.ledger import Incarnation, Liability, ResumedMass
from pushsum.ledger.shares import ArchivedShares, Inbox, Outbox, RecordsShare
from tests.fuzzing import fuzz_parser
from tests.ledger.support import UNIT, create_contact, create_mass_share, create_peer, credit_share, encode_state

OUTBOX = Outbox(create_contact(3), 1.0, 1, [create_mass_share(1)])


def create_liability_records(blob_name="mass-1", weight=UNIT):
    chain = [Incarnation(5, 0), Incarnation(2, 0, resumed=[ResumedMass(blob_name, weight, 0)])]
    return HandoverRecords(liabilities={2: Liability(chain)}, blobs={blob_name: b"data"})


@pytest.mark.parametrize(
    "handover",
    [
        *(create_liability_records(name) for name in ("../peer.state", "a" * 64, "größe")),
        create_liability_records(weight=2**200),
        replace(create_liability_records(), blobs={}),
        HandoverRecords(blobs={"adopted-estimate": b""}),
        HandoverRecords(liabilities={2: Liability([])}),
        HandoverRecords(outboxes={Channel(2, 3): replace(OUTBOX, archived=ArchivedShares("blob", 1, 1))}),
    ],
)
def test_invalid_handover_is_refused(handover):
    with pytest.raises(ProtocolError, match="invalid handover records"):
        decode_handover_records(encode_handover_records(handover))


def test_fuzzed_handover_is_credited_or_changes_nothing():
    initial = encode_state(create_peer())

    def credit_records(data):
        state = create_peer()
        try:
            credit_share(state, Channel(2, 1), RecordsShare(data))
        except ProtocolError:
            assert encode_state(state) == initial
            raise
        assert encode_state(state) != initial

    handovers = [
        create_liability_records(),
        HandoverRecords({2: UNIT}, (), {(2, 3): OUTBOX}, {2: Inbox(2, None, {3: 4})}),
    ]
    fuzz_parser(
        credit_records,
        [encode_handover_records(handover).data for handover in handovers],
        ProtocolError,
        case_count=500,
    )
