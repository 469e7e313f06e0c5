import random

import pytest

from pushsum.ledger.lineage import Lineage, LineageEntry, choose_lineage, find_fork

# The increment for one share, which is part of the format.
SPENT = 2**32
ROOT = (1, SPENT, 0)


def create_lineage(*entries, first_depth=0):
    return Lineage(1, first_depth, tuple(LineageEntry(*entry) for entry in entries))


@pytest.mark.parametrize("first_depth", [0, 5])
@pytest.mark.parametrize(
    ("loser", "winner"),
    [
        pytest.param([ROOT, (2, SPENT, 0)], [(1, SPENT + 1, 0)], id="the original went on"),
        pytest.param([ROOT, (2, 9 * SPENT, 20)], [ROOT, (3, SPENT, 10)], id="both spent, so the later start loses"),
        pytest.param([ROOT, (3, SPENT, 10)], [ROOT, (2, SPENT, 10)], id="equal starts, so the higher id loses"),
        pytest.param([ROOT, (2, SPENT - 1, 10)], [ROOT, (3, SPENT, 20)], id="updates are not spending"),
        pytest.param([ROOT, (2, 1, 10)], [ROOT, (3, 1, 20), (4, SPENT, 30)], id="a descendant spent"),
    ],
)
def test_exactly_one_side_of_a_fork_loses(loser, winner, first_depth):
    loser, winner = (create_lineage(*entries, first_depth=first_depth) for entries in (loser, winner))
    assert (find_fork(loser, winner), find_fork(winner, loser)) == (first_depth + 1, None)
    assert choose_lineage(loser, winner) is choose_lineage(winner, loser) is winner


def test_two_fenced_copies_do_not_conflict():
    first, second = create_lineage(ROOT, (2, 1, 10)), create_lineage(ROOT, (3, 1, 20))
    assert find_fork(first, second) is find_fork(second, first) is None
    assert choose_lineage(first, second) is second


def test_views_of_an_honest_chain_never_conflict_and_the_later_is_chosen():
    chain = [(index + 1, SPENT * (index + 2), index) for index in range(6)]
    views = [
        create_lineage(*chain[max(0, stop - 4) : stop], first_depth=max(0, stop - 4)).advance(sequence)
        for stop in range(3, 7)
        for sequence in (0, SPENT, chain[stop - 1][1])
    ]
    for index, earlier in enumerate(views):
        for later in views[index + 1 :]:
            assert find_fork(earlier, later) is find_fork(later, earlier) is None
            assert choose_lineage(earlier, later) is choose_lineage(later, earlier) is later


def test_lineage_that_ends_before_the_evidence_loses_unless_it_resumed_nothing():
    evidence = create_lineage((9, SPENT, 0), first_depth=2)
    assert find_fork(create_lineage(ROOT, (2, 0, 0)), evidence) == 1
    assert find_fork(create_lineage(ROOT), evidence) is None


def test_at_most_one_of_any_two_lineages_loses():
    rng = random.Random(0)

    def draw_lineage():
        entries = [(rng.randrange(3), rng.choice([0, 1, SPENT]), rng.randrange(2)) for _ in range(rng.randint(1, 3))]
        return create_lineage(*entries, first_depth=rng.randrange(3))

    pairs = [(draw_lineage(), draw_lineage()) for _ in range(3000)]
    assert {(find_fork(a, b) is not None) + (find_fork(b, a) is not None) for a, b in pairs} == {0, 1}


def test_cut_lineage_takes_the_id_of_its_first_incarnation():
    lineage = create_lineage((5, SPENT, 0), (6, 0, 0), (7, 0, 0), first_depth=3)
    assert lineage.cut_at(4) == Lineage(6, 0, lineage.entries[1:])
    assert [lineage.has_spent_since(depth) for depth in (2, 3, 4)] == [True, True, False]
    with pytest.raises(ValueError, match="at least one entry"):
        create_lineage()
