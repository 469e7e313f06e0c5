"""A breadth-first explicit-state model checker that knows nothing of the protocol.

A model has a hashable `initial_state`, and `list_transitions(state)`, which yields (label, next state), and
`format_state(state)`. An invariant is a function of a state that returns an error message, or None if it holds.
"""

from collections import deque
from dataclasses import dataclass


class StateLimitError(Exception):
    """The search is incomplete, so it proves nothing."""


@dataclass(frozen=True)
class Counterexample:
    message: str
    # (label, formatted state), from the initial state on.
    steps: tuple

    @property
    def labels(self):
        return [label for label, _ in self.steps[1:]]

    def __str__(self):
        lines = [f"{index:2}. {label}\n      {state}" for index, (label, state) in enumerate(self.steps)]
        return "\n".join([self.message, *lines])


@dataclass(frozen=True)
class Result:
    state_count: int
    counterexample: Counterexample | None


def check_model(model, invariants, max_state_count=5_000_000):
    """Check `invariants` in every reachable state, and stop at a counterexample with the fewest transitions."""
    parents, queue = {model.initial_state: None}, deque([model.initial_state])
    while queue:
        state = queue.popleft()
        for invariant in invariants:
            if (message := invariant(state)) is not None:
                return Result(len(parents), Counterexample(message, _build_trace(model, parents, state)))
        for _, successor in model.list_transitions(state):
            state_count = len(parents)
            parents.setdefault(successor, state)
            if len(parents) > state_count:
                queue.append(successor)
        if len(parents) > max_state_count:
            raise StateLimitError(f"the model has more than max_state_count={max_state_count} states")
    return Result(len(parents), None)


def _build_trace(model, parents, state):
    steps = []
    while (parent := parents[state]) is not None:
        label = next(label for label, successor in model.list_transitions(parent) if successor == state)
        steps.append((label, model.format_state(state)))
        state = parent
    return (("initial state", model.format_state(state)), *reversed(steps))
