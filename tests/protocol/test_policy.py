"""How a share enters the estimate."""

from types import SimpleNamespace

import numpy as np
import pytest
from pushsum.protocol.policy import choose_credit_mode

from pushsum.ledger.holding import Holding, ShareMass
from pushsum.ledger.shares import Counterparty, IncomingShare
from pushsum.ledger.weights import to_units


@pytest.mark.parametrize(
    ("is_leaf", "own_weight", "own_value", "share_weight", "share_value", "expected_mode"),
    [
        (True, 10.0, 1.0, 1e-3, 2.0, "replace"),
        (True, 1e-3, 0.0, 1e-3, 2.0, "replace"),
        (True, 10.0, 1.0, 1e-6, 1e6, "mix"),
        (False, 1e-6, 1.0, 1e-2, 1e3, "defer"),
        (False, 1e-6, 1e6, 1e-2, 1.0, "mix"),
    ],
)
def test_a_huge_estimate_is_never_extended_to_more_weight(
    is_leaf, own_weight, own_value, share_weight, share_value, expected_mode
):
    clock = SimpleNamespace(is_too_old=lambda *_: False, mixed_at=0.0)
    standing = SimpleNamespace(clock=clock, is_leaf=is_leaf, weight=own_weight, min_mixing_weight=0.05)
    holding = Holding(np.full(4, own_value), to_units(own_weight))
    share_mass = ShareMass(np.full(4, share_value), share_weight)
    share = IncomingShare(Counterparty(1, 1, None), 2, to_units(share_weight), share_mass, 0, 0.0)
    assert choose_credit_mode(holding, standing, share, is_debtor=False) == expected_mode
