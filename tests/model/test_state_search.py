import pytest

from tests.model.checker import StateLimitError, check_model


class CounterModel:
    initial_state = 1

    def list_transitions(self, state):
        yield "increment", (state + 1) % 20
        yield "double", state * 2 % 20

    def format_state(self, state):
        return f"value={state}"


def test_each_reachable_state_is_checked_once():
    checked_states = []
    result = check_model(CounterModel(), [checked_states.append])
    assert (result.state_count, result.counterexample) == (20, None)
    assert sorted(checked_states) == list(range(20))


def test_counterexample_is_shortest():
    result = check_model(CounterModel(), [lambda state: "value is 10" if state == 10 else None])
    assert result.counterexample.labels == ["increment", "double", "increment", "double"]
    assert str(result.counterexample).startswith("value is 10\n 0. initial state\n      value=1\n")


def test_incomplete_search_raises():
    with pytest.raises(StateLimitError, match="max_state_count=5"):
        check_model(CounterModel(), [], max_state_count=5)
