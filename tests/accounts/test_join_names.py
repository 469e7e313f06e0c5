import itertools
from dataclasses import replace
from functools import reduce

import pytest

from pushsum.accounts.joins import Join, JoinMap, JoinTotals, decode_joins, encode_joins
from pushsum.base.documents import MAX_DOCUMENT_NUMBER
from pushsum.errors import ProtocolError


def test_named_and_unnamed_joins_survive_encoding():
    joins = {1: Join(5).rename("a"), 2**63 - 1: Join(7, 3, 2, 0.5), 3: Join(9).rename("b").rename("c" * 64)}
    assert decode_joins(encode_joins(joins)) == joins


def test_20000_joins_with_the_longest_names_are_under_5_mb():
    assert len(encode_joins({index: Join(1).rename(f"{index:064}") for index in range(20_000)})) == 2_400_001


def test_a_truncated_row_or_an_unprintable_name_is_refused():
    data = encode_joins({1: Join(5).rename("phone")})
    for invalid_data in (
        *(data[:size] for size in range(1, len(data))),
        *(data.replace(b"o", each) for each in (b"\x1b", b"\xff", b"\0")),
    ):
        with pytest.raises(ProtocolError):
            decode_joins(invalid_data)


def test_merging_in_any_order_keeps_the_newest_version_and_the_newest_name():
    first = Join(5)
    copies = first, first.rename("old"), first.rename("old").rename("new"), replace(first, version=2, step_weight=3.0)
    for order in itertools.permutations(copies):
        merged = reduce(Join.merge, order)
        assert merged == Join(5, 2, 0, 3.0, "new", 2)
        assert all(merged.merge(each) is merged for each in copies)


def test_a_join_is_found_by_its_id_and_by_its_last_peer_id():
    moved = Join(5).rename("phone", 70).rename("phone", 80).rename("phone")
    joins = decode_joins(encode_joins({1: moved, 2: Join(7)}))
    assert [joins.find_join_id(each) for each in (1, 2, 80, 70, 0)] == [1, 2, 1, None, None]
    assert joins.find_by_peer_id(80) == moved
    assert joins.list_peer_ids() == [1, 2, 80]
    assert JoinMap().find_join_id(80) is None


def test_concurrent_peer_ids_merge_to_the_same_one_in_either_order():
    first, second = Join(5).rename("phone", 70), Join(5).rename("phone", 80)
    assert first.merge(second) == second.merge(first) == second


def test_a_join_keeps_the_largest_generation_number():
    joins = decode_joins(encode_joins({1: Join(5, 0, MAX_DOCUMENT_NUMBER, name="phone"), 2: Join(7, 0, 2**32 + 1)}))
    totals = JoinTotals()
    totals.count_joins(joins, 1)
    assert (joins[1].generation_number, joins[1].name) == (MAX_DOCUMENT_NUMBER, "phone")
    assert [totals.sum_earlier_weight(each) for each in (2, 2**32 + 2, MAX_DOCUMENT_NUMBER + 1)] == [0, 7, 12]
