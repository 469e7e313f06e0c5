import ml_dtypes
import numpy as np
import pytest

from pushsum.errors import InvalidInputError
from pushsum.training.adapters import NumpyAdapter, copy_shared_tensors
from pushsum.training.local_model import LocalModel


def create_local_model(model):
    adapter = NumpyAdapter(model)
    return LocalModel(adapter, copy_shared_tensors(adapter))


def take_step(local_model, scale=1.0):
    step = local_model.compute_step(scale)
    local_model.clear_progress()
    return step


def test_loading_an_estimate_keeps_the_progress():
    model = {"w": np.zeros(2, np.float32)}
    local_model = create_local_model(model)
    model["w"] += 1
    local_model.load_estimate({"w": np.array([10, 20], np.float32)}, keep_progress=True)
    assert model["w"].tolist() == [11, 21]
    assert take_step(local_model, 2.0)["w"].tolist() == [2, 2]
    assert take_step(local_model, 2.0)["w"].tolist() == [0, 0]


@pytest.mark.parametrize("dtype", [np.float16, ml_dtypes.bfloat16])
def test_rounding_to_16_bits_is_neither_progress_nor_loses_progress(dtype):
    model = {"w": np.zeros(1, dtype)}
    local_model = create_local_model(model)
    model["w"] += dtype(2**-10)
    # At 1000.1 the progress is far below the spacing of both dtypes.
    local_model.load_estimate({"w": np.array([1000.1], np.float32)}, keep_progress=True)
    assert model["w"].dtype == dtype
    assert take_step(local_model)["w"].tolist() == [2**-10]


def test_an_estimate_beyond_float16_is_clipped():
    model = {"w": np.zeros(1, np.float16)}
    create_local_model(model).load_estimate({"w": np.array([1e6], np.float32)}, keep_progress=False)
    assert model["w"].tolist() == [65504]


def test_steps_leave_no_remainder():
    rng = np.random.default_rng(0)
    model = {"w": np.zeros(50_000, np.float32)}
    local_model, total = create_local_model(model), 0
    for _ in range(5):
        model["w"] += rng.standard_t(3, 50_000)
        total += take_step(local_model)["w"]
    np.testing.assert_allclose(total, model["w"], atol=1e-4)


def test_statistics_start_from_all_of_the_unpublished_updates_and_parameters_from_half():
    values = np.random.default_rng(0).lognormal(0, 5, 1000)
    model = {"running_var": np.ones(1000), "w": np.ones(1000)}
    local_model = create_local_model(model)
    local_model.load_estimate(dict.fromkeys(model, values), keep_progress=False, offset=dict.fromkeys(model, values))
    assert np.array_equal(model["running_var"], 2 * values) and np.array_equal(model["w"], 1.5 * values)
    model["running_var"] *= 2
    assert np.array_equal(take_step(local_model)["running_var"], 2 * values)


def test_a_negative_variance_keeps_its_local_value_and_is_repaired():
    model = {"running_var": np.array([0.5, 0.25])}
    local_model = create_local_model(model)
    estimate = {"running_var": np.array([0.75, -0.125])}
    local_model.load_estimate(estimate, keep_progress=True)
    assert model["running_var"].tolist() == [0.75, 0.25]
    assert (estimate["running_var"] + take_step(local_model)["running_var"]).tolist() == [0.75, 0.25]


def test_tied_arrays_are_shared_once_and_integers_not_at_all():
    tied = np.ones(2, np.float16)
    shared = copy_shared_tensors(NumpyAdapter({"b": tied, "a": tied, "count": np.array(3), "t": np.array(1.0)}))
    assert {name: values.dtype for name, values in shared.items()} == {"a": np.float32, "t": np.float64}


def test_rebound_scalars_and_read_only_arrays_are_replaced():
    model = {"t": np.array(1.0, np.float32), "w": np.frombuffer(bytes(8), np.float32)}
    local_model = create_local_model(model)
    model["t"] = model["t"] + np.float32(1)
    local_model.load_estimate({"t": np.array(5.0, np.float32), "w": np.ones(2, np.float32)}, keep_progress=True)
    assert (model["t"].shape, model["t"].dtype, model["t"]) == ((), np.float32, 6)
    assert model["w"].tolist() == [1, 1]


@pytest.mark.parametrize(
    ("estimate", "message"),
    [
        ({"w": np.zeros(3)}, r"'w' has shape \(2,\)"),
        ({"w": np.zeros(2), "v": np.zeros(2)}, r"model lacks: \['v'\]"),
        ({}, r"peer lacks: \['w'\]"),
    ],
)
def test_a_mismatched_peer_is_refused_before_the_model_changes(estimate, message):
    model = {"w": np.ones(2)}
    with pytest.raises(InvalidInputError, match=message):
        LocalModel(NumpyAdapter(model), estimate)
    assert model["w"].tolist() == [1, 1]


@pytest.mark.parametrize("model", [{}, {"n": np.array(1)}, {"w": [1.0]}, {"w": np.ones(1, complex)}, [np.ones(1)]])
def test_unsupported_models_are_refused(model):
    with pytest.raises(InvalidInputError):
        copy_shared_tensors(NumpyAdapter(model))
