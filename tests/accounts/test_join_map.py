import random
from functools import reduce

import numpy as np
import pytest

from pushsum.accounts.joins import Join, JoinMap, JoinTotals, decode_joins, encode_joins
from pushsum.base.weights import UNITS_PER_WEIGHT
from pushsum.errors import ProtocolError
from tests.fuzzing import fuzz_parser


def draw_joins(rng):
    joins = {}
    for key in rng.sample([0, 2**63 - 1, *range(2**60, 2**60 + 30)], rng.randrange(20)):
        name = "n" * rng.choice([0, 1, 6, 7, 64])
        joins[key] = Join(key * 2**60 + 1, rng.randrange(4), key % 3, rng.choice([0.0, 0.1, 7.0]), name, len(name) % 4)
    return joins


def merge_dicts(first, second):
    return first | {key: first[key].merge(each) if key in first else each for key, each in second.items()}


@pytest.mark.parametrize("seed", range(20))
def test_merges_totals_and_digests_equal_those_of_a_dict(seed):
    rng = random.Random(seed)
    expected, packed, totals, digest = {}, JoinMap(), JoinTotals(), 0
    for joins in (draw_joins(rng) for _ in range(6)):
        previous, expected = expected, merge_dicts(expected, joins)
        newer = packed.find_newer(decode_joins(encode_joins(joins)))
        assert newer == {key: each for key, each in expected.items() if previous.get(key) != each}
        for changed, sign in ((packed.select_ids(newer.ids), -1), (newer, 1)):
            totals.count_joins(changed, sign)
            digest = reduce(int.__xor__, changed.compute_digests().tolist(), digest)
        packed = packed.replace_rows(newer)
        assert packed == expected
    members = [each for each in expected.values() if not each.has_left]
    assert (totals.member_count, totals.trainer_count) == (len(members), sum(each.step_weight > 0 for each in members))
    assert totals.step_weight_units == sum(round(each.step_weight * UNITS_PER_WEIGHT) for each in members)
    assert totals.sum_earlier_weight(2) == sum(
        each.weight_units for each in expected.values() if each.generation_number < 2
    )
    assert digest == np.bitwise_xor.reduce(JoinMap.from_mapping(expected).compute_digests())
    assert set(packed.list_names()) == {each.name for each in expected.values()} - {""}


def test_unsorted_rows_and_values_out_of_range_are_refused():
    first, second = (encode_joins({key: Join(1)}) for key in (1, 2))
    invalid_joins = (
        {2**63: Join(1)},
        {1: Join(1, name="n" * 65)},
        *({1: Join(1, step_weight=each)} for each in (-1, np.nan)),
    )
    for data in (second[:-1] + first, first[:-1] + first, *map(encode_joins, invalid_joins)):
        with pytest.raises(ProtocolError):
            decode_joins(data)


def test_a_mutated_list_is_refused_or_can_be_read():
    samples = [encode_joins(draw_joins(random.Random(seed))) for seed in range(4)]
    fuzz_parser(lambda data: dict(decode_joins(data)), samples, ProtocolError)
