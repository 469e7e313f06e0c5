from dataclasses import replace

import pytest

from pushsum.errors import ProtocolError
from pushsum.ledger.handover_records import HandoverRecords, decode_estate, encode_estate
from pushsum.ledger.ledger import Incarnation, Liability, ResumedMass
from pushsum.ledger.shares import ArchivedShares, Inbox, Outbox, RecordsShare
from tests.fuzzing import fuzz_parser
from tests.ledger.support import UNIT, create_contact, create_mass_share, create_peer, credit_share, encode_state

OUTBOX = Outbox(create_contact(3), 1.0, 1, [create_mass_share(1)])


def create_liable_estate(blob_name="mass-1", weight=UNIT):
    chain = [Incarnation(5, 0), Incarnation(2, 0, resumed=[ResumedMass(blob_name, weight, 0)])]
    return HandoverRecords(liabilities={2: Liability(chain)}, blobs={blob_name: b"data"})


@pytest.mark.parametrize(
    "estate",
    [
        *(create_liable_estate(name) for name in ("../peer.state", "a" * 64, "größe")),
        create_liable_estate(weight=2**200),
        replace(create_liable_estate(), blobs={}),
        HandoverRecords(blobs={"adopted-estimate": b""}),
        HandoverRecords(liabilities={2: Liability([])}),
        HandoverRecords(outboxes={(2, 3): replace(OUTBOX, archived=ArchivedShares("blob", 1, 1))}),
    ],
)
def test_invalid_estate_is_refused(estate):
    with pytest.raises(ProtocolError, match="invalid estate"):
        decode_estate(encode_estate(estate))


def test_fuzzed_estate_is_credited_or_changes_nothing():
    initial = encode_state(create_peer())

    def credit_estate(data):
        state = create_peer()
        try:
            credit_share(state, (2, 1), RecordsShare(data))
        except ProtocolError:
            assert encode_state(state) == initial
            raise
        assert encode_state(state) != initial

    estates = [create_liable_estate(), HandoverRecords({2: UNIT}, (), {(2, 3): OUTBOX}, {2: Inbox(2, None, {3: 4})})]
    fuzz_parser(credit_estate, [encode_estate(estate).data for estate in estates], ProtocolError, case_count=500)
