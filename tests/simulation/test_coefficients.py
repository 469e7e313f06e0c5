"""The oracle reads the true coefficients of an estimate from its markers."""

import numpy as np
import pytest

from pushsum.tensors.schema import TensorSchema
from pushsum.tensors.stripes import split_stripes
from pushsum.testing.simulator.coefficients import CoefficientReader, Kind, ReadingRules
from pushsum.testing.simulator.history import Client
from pushsum.testing.simulator.marked_workload import MarkedWorkload, Markers
from pushsum.testing.simulator.violations import PromiseViolationError

# Of the joins of two peers, and then of an update of each.
WEIGHTS = np.array([1.0, 9.0, 1.0, 9.0])


def create_reader(*, is_pairs=False, stripe_count=3):
    workload = MarkedWorkload({"w": 100}, "float64", 1, 0, stripe_count=stripe_count, marker_count=64)
    schema = TensorSchema.from_tensors(workload.get_model(0))
    stripes = split_stripes(schema.bounds, stripe_count)
    markers = Markers(schema, stripes)
    reader = CoefficientReader(0, np.zeros(schema.size), stripes, markers, ReadingRules(3e-4, is_pairs))
    clients = [Client(index, np.empty(0), WEIGHTS[index]) for index in range(2)]
    for index, kind in enumerate((Kind.JOIN, Kind.JOIN, Kind.UPDATE, Kind.UPDATE)):
        values = markers.stamp(np.random.default_rng(index).normal(size=schema.size))
        reader.add_contribution(f"item{index}", kind, clients[index % 2], values)
    return reader


def compute_estimate(reader, coefficients):
    factors = WEIGHTS * coefficients
    return factors @ [each.mass for each in reader.items[:4]] / factors[:2].sum()


@pytest.mark.parametrize("stripe_count", [1, 2, 3, 8])
def test_whole_contributions_are_read_in_every_stripe(stripe_count):
    reader = create_reader(stripe_count=stripe_count)
    composition = reader.read_estimate(compute_estimate(reader, [1, 1, 0, 1]), "peer")
    assert composition.list_possible() == [0b1011] * stripe_count


def test_an_update_that_one_stripe_lacks_is_missing():
    reader = create_reader()
    estimate = compute_estimate(reader, [1, 1, 1, 1])
    estimate[: len(estimate) // 3] = compute_estimate(reader, [1, 1, 0, 1])[: len(estimate) // 3]
    assert reader.read_estimate(estimate, "peer").find_missing(0b1111) == 0b0100


@pytest.mark.parametrize("coefficients", [[1, 1, 2, 1], [1, 1, -1, 1], [1, 1, 0.999, 1], [2, 1, 0, 0], [1, 0, 0, 1]])
def test_a_doubled_negative_partial_or_magnified_contribution_is_refused(coefficients):
    reader = create_reader()
    with pytest.raises(PromiseViolationError, match="exactly once"):
        reader.read_estimate(compute_estimate(reader, coefficients), "peer")


def test_data_that_contradicts_the_markers_is_refused():
    reader = create_reader()
    estimate = compute_estimate(reader, [1, 1, 1, 1])
    estimate[64:80] += 0.02
    with pytest.raises(PromiseViolationError, match="but other data"):
        reader.read_estimate(estimate, "peer")


def test_an_adoption_is_told_from_the_contributions_that_it_has_copied():
    reader = create_reader()
    adopted = compute_estimate(reader, [1, 1, 1, 0])
    reader.add_contribution("adoption", Kind.ADOPTION, Client(2, np.empty(0), 5.0), adopted)
    estimate = compute_estimate(reader, [1, 1, 1, 1])
    assert reader.read_estimate(estimate, "peer").list_possible() == [0b01111] * 3
    assert reader.read_estimate((10 * estimate + 5 * adopted) / 15, "peer").find_certain() == 0b11111


def test_in_pairs_a_coefficient_may_be_any_fraction():
    reader = create_reader(is_pairs=True)
    assert reader.read_estimate(compute_estimate(reader, [1, 0.5, 1, 0.25]), "peer").find_certain() == 0b0101
    with pytest.raises(PromiseViolationError, match=r"item3 1\.25 times"):
        reader.read_estimate(compute_estimate(reader, [1, 0.5, 1, 1.25]), "peer")


@pytest.mark.parametrize(("update_coefficient", "expected_missing"), [(1, 0b0000), (0.99, 0b0100)])
def test_an_update_in_pairs_is_whole_while_its_authors_join_counts_in_part(update_coefficient, expected_missing):
    reader = create_reader(is_pairs=True)
    update_mass = update_coefficient * WEIGHTS[2] * reader.items[2].mass
    estimate = compute_estimate(reader, [0.6, 1, 0, 0]) + update_mass / WEIGHTS[:2].sum()
    assert reader.read_estimate(estimate, "peer").find_missing(0b0110) == expected_missing
