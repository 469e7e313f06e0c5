import numpy as np
import pytest

from pushsum.errors import InvalidInputError
from pushsum.testing.workloads import WORKLOAD_NAMES, create_workload


def flatten_tensors(tensors):
    return np.concatenate(list(tensors.values()))


@pytest.mark.parametrize("name", WORKLOAD_NAMES)
@pytest.mark.parametrize("parameter_count", [1, 1001])
def test_values_depend_only_on_seed_and_peer(name, parameter_count):
    first, second, other = (create_workload(name, 8, parameter_count, seed) for seed in (1, 1, 2))
    update = flatten_tensors(first.create_update(3))
    assert update.shape == (parameter_count,) and update.dtype == np.float32
    assert first.create_update(3).keys() == first.get_model(3).keys()
    assert np.array_equal(update, flatten_tensors(second.create_update(3)))
    assert first.get_weight(3) == second.get_weight(3) > 0
    for different in (other.create_update(3), first.create_update(3, 1)):
        assert not np.array_equal(update, flatten_tensors(different))
    assert np.array_equal(update, flatten_tensors(first.create_update(5))) == (name == "equal-small")


@pytest.mark.parametrize("peer_count", [10, 11])
def test_small_average_is_100_times_smaller_than_the_spread(peer_count):
    workload = create_workload("small-average", peer_count, 10_000, 0)
    updates = [flatten_tensors(workload.create_update(index)) for index in range(peer_count)]
    weights = [workload.get_weight(index) for index in range(peer_count)]
    average = flatten_tensors(workload.get_model(0)) + np.average(updates, axis=0, weights=weights)
    assert np.std(updates) / np.std(average) == pytest.approx(100, rel=0.1)


def test_workloads_have_their_stated_shape():
    weights = [create_workload("wide-weights", 500, 1, 0).get_weight(index) for index in range(500)]
    assert 900 < max(weights) / min(weights) <= 1000
    model = create_workload("mixed-scales", 2, 100_000, 0).get_model(0)
    assert model["embedding"].std() / model["bias"].std() == pytest.approx(1e6, rel=0.1)
    update = flatten_tensors(create_workload("zipf-sparse", 2, 100_000, 0).create_update(0))
    assert 0.5 < np.mean(update == 0) < 0.9


@pytest.mark.parametrize("arguments", [("gaussian", 2, 2, 0), ("reference", 0, 2, 0), ("reference", 2, 2, -1)])
def test_bad_arguments_are_refused(arguments):
    with pytest.raises(InvalidInputError):
        create_workload(*arguments)
