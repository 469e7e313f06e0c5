"""Large masses are kept as float32 where that loses nothing."""

import random

import numpy as np
import pytest

from pushsum.accounts.account import Account, AccountSet, Head
from pushsum.accounts.author_log import AuthorLog
from pushsum.accounts.manifest import Manifest
from pushsum.accounts.sums import MIN_NARROWED_SIZE, Lane, Sum, SumHeader, encode_mass
from pushsum.codec.exact import round_to_grid
from pushsum.peer.core_factory import create_state
from pushsum.storage.share_format import SHARE_FORMAT
from pushsum.tensors.schema import TensorSchema
from pushsum.testing.simulator.scaling import override_sizes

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


def create_account_state(final, tentative):
    """Return a state of one stripe, with one account that has the masses `final` and `tentative`."""
    schema = TensorSchema.from_tensors({"w": np.zeros(MIN_NARROWED_SIZE, np.float32)})
    with override_sizes(1):
        state = create_state("swarm", schema, np.zeros(schema.size, np.float32), 1.0, adopt=False, rng=random.Random(0))
    header = SumHeader(Manifest.from_range(1, 0, 1), doubts={2: 1})
    account = Account(Head(1, 1, 1, 1), Sum(mass=final), {7: Sum(header, tentative)})
    state.replica.accounts[0] = AccountSet().install_account(account)
    return state


@pytest.mark.parametrize(
    "mass", [np.rint(VALUES * 100), VALUES, np.rint(VALUES) * 2.0**200, np.rint(VALUES) * 2.0**400]
)
def test_a_snapshot_restores_the_masses_of_accounts_bit_for_bit(mass):
    state, serializer = create_account_state(mass + 0.0, 3 * mass + 0.0), SHARE_FORMAT.snapshot_serializer
    with override_sizes(1):
        restored = serializer.decode(b"".join(serializer.encode(state)))
    masses = [
        [each.tobytes() for each in value.replica.accounts[0].by_id[1].list_masses()] for value in (state, restored)
    ]
    assert masses[0] == masses[1]


def test_masses_on_a_grid_take_4_bytes_a_value_in_memory_and_under_10_bits_in_a_snapshot():
    state = create_account_state(np.rint(VALUES * 100), np.rint(VALUES * 50))
    assert state.replica.accounts[0].by_id[1].tentative[7].mass.itemsize == 4
    size_bytes = sum(map(len, SHARE_FORMAT.snapshot_serializer.encode(state))) - state.pending_join.model.nbytes
    assert size_bytes < 2 * MIN_NARROWED_SIZE * 10 / 8
