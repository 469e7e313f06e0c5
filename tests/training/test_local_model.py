import ml_dtypes
import numpy as np
import pytest

from pushsum.codec.vectors import encode_exact, is_coarsely_rounded
from pushsum.errors import InvalidInputError
from pushsum.training.adapters import NumpyAdapter, copy_shared_tensors
from pushsum.training.local_model import LocalModel
from pushsum.training.rounding import UPDATE_STEP_RATIO


def create_local_model(model):
    adapter = NumpyAdapter(model)
    return LocalModel(adapter, copy_shared_tensors(adapter))


def test_loading_an_estimate_keeps_the_progress():
    model = {"w": np.zeros(2, np.float32)}
    local_model = create_local_model(model)
    model["w"] += 1
    local_model.load_estimate({"w": np.array([10, 20], np.float32)}, keep_progress=True)
    assert model["w"].tolist() == [11, 21]
    assert local_model.take_step(2.0, 0.0)["w"].tolist() == [2, 2]
    assert local_model.take_step(2.0, 0.0)["w"].tolist() == [0, 0]


@pytest.mark.parametrize("dtype", [np.float16, ml_dtypes.bfloat16])
def test_rounding_to_16_bits_is_neither_progress_nor_loses_progress(dtype):
    model = {"w": np.zeros(1, dtype)}
    local_model = create_local_model(model)
    model["w"] += dtype(2**-10)
    # At 1000.1 the progress is far below the spacing of both dtypes.
    local_model.load_estimate({"w": np.array([1000.1], np.float32)}, keep_progress=True)
    assert model["w"].dtype == dtype
    assert local_model.take_step(1.0, 0.0)["w"].tolist() == [2**-10]


def test_an_estimate_beyond_float16_is_clipped():
    model = {"w": np.zeros(1, np.float16)}
    create_local_model(model).load_estimate({"w": np.array([1e6], np.float32)}, keep_progress=False)
    assert model["w"].tolist() == [65504]


def test_rounded_steps_take_a_few_bits_in_the_log_and_lose_nothing():
    rng = np.random.default_rng(0)
    model = {"w": np.zeros(50_000, np.float32)}
    local_model, total = create_local_model(model), 0
    for _ in range(5):
        model["w"] += rng.standard_t(3, 50_000)
        step = local_model.take_step(1.0, UPDATE_STEP_RATIO)["w"]
        assert is_coarsely_rounded(step, (0, 50_000))
        assert len(encode_exact(step, (0, 50_000))) < 50_000 * 4.5 / 8
        total += step
    np.testing.assert_allclose(total + local_model.take_step(1.0, 0.0)["w"], model["w"], atol=1e-4)


def test_statistics_are_neither_rounded_nor_offset():
    values = np.random.default_rng(0).lognormal(0, 5, 1000)
    model = {"running_var": np.ones(1000), "w": np.ones(1000)}
    local_model = create_local_model(model)
    local_model.load_estimate(dict.fromkeys(model, values), keep_progress=False, offset=dict.fromkeys(model, values))
    assert np.array_equal(model["running_var"], values) and np.array_equal(model["w"], 2 * values)
    model["running_var"] *= 2
    assert np.array_equal(local_model.take_step(1.0, UPDATE_STEP_RATIO)["running_var"], values)


def test_a_negative_variance_keeps_its_local_value_and_is_repaired():
    model = {"running_var": np.array([0.5, 0.25])}
    local_model = create_local_model(model)
    estimate = {"running_var": np.array([0.75, -0.125])}
    local_model.load_estimate(estimate, keep_progress=True)
    assert model["running_var"].tolist() == [0.75, 0.25]
    assert (estimate["running_var"] + local_model.take_step(1.0, 0.0)["running_var"]).tolist() == [0.75, 0.25]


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
