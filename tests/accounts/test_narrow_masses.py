"""Large masses are kept as float32 where that loses nothing."""

import random

import numpy as np
import pytest

from pushsum.accounts.account import Account, AccountSet, Head
from pushsum.accounts.author_log import AuthorLog
from pushsum.accounts.sums import MIN_NARROWED_SIZE, Lane, Sum, encode_mass
from pushsum.codec.exact import round_to_grid

BOUNDS = 0, MIN_NARROWED_SIZE
VALUES = np.random.default_rng(0).standard_normal(MIN_NARROWED_SIZE)


@pytest.mark.parametrize(
    ("mass", "expected_item_size"),
    [(np.rint(VALUES * 1e4), 4), (VALUES, 8), (np.rint(VALUES) * 2.0**200, 8), (np.rint(VALUES) * 2.0**-200, 8)],
)
def test_an_account_keeps_its_exact_mass(mass, expected_item_size):
    accounts = AccountSet().install_account(Account(Head(1, 1, 1, 1), Sum(mass=mass)))
    assert accounts.by_id[1].final.mass.itemsize == expected_item_size
    assert accounts.compute_total().mass.tobytes() == mass.tobytes()


@pytest.mark.parametrize("factor", [0.3, 1e50, 1e-50])
def test_entries_and_remainder_add_up_to_the_updates(factor):
    log, delta, sealed = AuthorLog(), VALUES.astype(np.float32), np.zeros(len(VALUES))
    for index in range(1, 7):
        log = log.add_mass(delta, (index, index), factor=factor)
        if index in (1, 3, 6):
            rounded = round_to_grid(log.unsealed_mass, BOUNDS, np.array([1e-3 * factor]), random.Random(index))
            log, sealed = log.seal_entry(1, Lane.UPDATE, 0, encode_mass(rounded, BOUNDS), BOUNDS), sealed + rounded
    assert np.abs(sealed + log.unsealed_mass - delta.astype(float) * 6 * factor).max() < 1e-14 * factor
