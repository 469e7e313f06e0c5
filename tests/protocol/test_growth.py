"""What a peer saves stays bounded, or is spread over the swarm."""

import pytest

from pushsum.ledger.records import JoinsDeposited
from pushsum.ledger.state import STATE_SERIALIZER
from pushsum.protocol import receipts
from pushsum.protocol.handover import JOIN_BATCH_SIZE
from pushsum.protocol.messages import Deposit, Deposited
from tests.protocol.harness import RECORD_SERIALIZER, create_swarm, join_parts


@pytest.mark.parametrize("cut_message_type", [None, Deposit, Deposited])
def test_a_leaver_spreads_its_join_records_and_loses_none(cut_message_type):
    swarm = create_swarm("abcdef")
    swarm.run_rounds(3)
    joins = dict.fromkeys(range(1, 5 * JOIN_BATCH_SIZE), 2**64)
    swarm.cut_power("a")
    swarm.disks["a"].records.append(join_parts(RECORD_SERIALIZER.encode(JoinsDeposited(joins))))
    swarm.start("a")
    swarm.run_rounds(5)
    joined_weight = swarm.audit().joined_weight
    batch_sizes = []

    def cut_second_batch(sender, receiver, message):
        if isinstance(message, Deposit) and message.is_leaving:
            batch_sizes.append(len(message.joins))
        return type(message) is cut_message_type and message.is_leaving and len(batch_sizes) == 2

    swarm.intercept = cut_second_batch
    swarm.hand_over("a", is_permanent=True)
    swarm.run_rounds(5, until=lambda: swarm.cores["a"].phase == "left")
    assert swarm.cores["a"].phase == "left"
    del swarm.disks["a"]
    report = swarm.audit()
    assert report.is_balanced
    assert report.joined_weight == joined_weight
    assert max(batch_sizes) <= JOIN_BATCH_SIZE + 1
    assert max(len(disk.read_state().ledger.joins) for disk in swarm.disks.values()) < len(joins)


def test_past_the_receipt_limit_an_update_adds_only_its_hash(monkeypatch):
    monkeypatch.setattr(receipts, "MAX_RECEIPT_COUNT", 20)
    monkeypatch.setattr(receipts, "_EXPIRY_BATCH_SIZE", 1)
    swarm = create_swarm("abc")
    period_round_count, sizes = 100, []
    for period_index in range(2):
        for round_index in range(period_round_count):
            swarm.submit_update("a", f"update-{period_index}-{round_index}")
            swarm.run_rounds(1)
        sizes.append(sum(map(len, STATE_SERIALIZER.encode(swarm.cores["a"].state))))
    # 8 bytes are the hash. The margin is for counters that gain a digit.
    assert 0 < sizes[1] - sizes[0] <= 10 * period_round_count
