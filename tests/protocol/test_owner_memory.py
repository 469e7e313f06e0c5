"""The sums that an owner holds while it collects. Each is a stripe of float64."""

import gc

import numpy as np
import pytest

from pushsum.accounts.sums import Lane, Sum
from pushsum.aggregation.drafts import BlockDraft
from tests.protocol.support import FixedWorkload, are_published, create_swarm, wait_until
from tests.protocol.test_block_drafts import create_fleet, submit_ones
from tests.protocol.test_mass_start import MODEL


@pytest.fixture
def drafts(monkeypatch):
    """The lane, the number of collections and the number of stripes of mass that each draft had at its block."""
    recorded, take_block = [], BlockDraft.take_block

    def record_draft(draft):
        holders = [draft, *(each.task for each in draft.finished)]
        holders += [each._subtree for each in holders if hasattr(each, "_subtree")]
        sums = [each for holder in holders for each in gc.get_referents(holder, *gc.get_referents(holder))]
        masses = {id(each.mass) for each in sums if isinstance(each, Sum) and np.size(each.mass)}
        recorded.append((draft.offer_kind.lane, len(draft.finished), len(masses)))
        return take_block(draft)

    monkeypatch.setattr(BlockDraft, "take_block", record_draft)
    return recorded


def test_a_draft_holds_one_sum_however_many_collections_it_has(drafts):
    swarm, names = create_fleet(36)
    drafts.clear()
    for group in (names[:23], names[23:29], names[29:]):
        for name in group:
            submit_ones(swarm, name)
        swarm.run_rounds(0.2)
    wait_until(swarm, lambda: are_published(swarm, names))
    ((_, collection_count, mass_count),) = drafts
    assert (collection_count >= 2, mass_count) == (True, 1)


def test_the_sums_of_shared_joins_have_no_mass(drafts):
    create_swarm("abc", workload=FixedWorkload(MODEL), stripe_count=1)
    assert {mass_count for lane, _, mass_count in drafts if lane is Lane.SHARED_MODEL} == {0}
