"""A stale share's returned parts count as passed on only if compensations cancel them."""

from types import SimpleNamespace

import numpy as np
import pytest

from pushsum.ledger.channels import Channel
from pushsum.testing.simulator.history import Amount, CommittedShare
from tests.protocol.support import create_swarm

MEMBER_INCARNATION, OWNER_INCARNATION = 1, 2


@pytest.mark.parametrize(
    ("recovered_fraction", "is_violation"), [(1.0, False), (0.25, True), (0.0, True), (-1.0, True)]
)
def test_returned_parts_need_compensations_that_cancel_them(recovered_fraction, is_violation):
    swarm = create_swarm("abc")
    oracle, device, values = swarm.oracle, swarm.devices["a"], np.ones(swarm.schema.size)
    compensation = CommittedShare(Amount(0, values, scale=-recovered_fraction), 1.0, None)
    oracle.shares[Channel.for_compensation(MEMBER_INCARNATION, OWNER_INCARNATION), 1] = compensation
    accountant = SimpleNamespace(
        credited_mass_shares=[CommittedShare(Amount(0, values), 0.0, None)],
        debits=[],
        returned_parts={OWNER_INCARNATION: [Amount(0, values / 3)] * 2},
    )
    oracle.violations = {}
    oracle._check_stale_shares(device.history, device.state, accountant, stale_age_s=1.0)
    assert ("stale share rate" in oracle.violations) == is_violation
