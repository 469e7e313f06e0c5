"""What the simulated applications have submitted, and what their peers have acknowledged."""

from dataclasses import dataclass, field, replace

import numpy as np

from pushsum.base.arrays import Array, Float64Array
from pushsum.results import Receipt


@dataclass(eq=False, slots=True)
class Client:
    """One application. All copies of its disk share it, and so never reuse an update id."""

    index: int
    # The flat model that it joins with, unless it adopts an estimate.
    model: Array
    weight: float
    update_count: int = 0


@dataclass(frozen=True, slots=True, eq=False)
class Update:
    update_id: str
    # Flat.
    delta: Array
    # None for a plain update.
    step_weight: float | None = None


@dataclass(eq=False, slots=True)
class History:
    """One disk, over all its runs."""

    name: str
    client: Client
    has_joined: bool = False
    # By update id, in the order of their indexes.
    receipts: dict[str, Receipt] = field(default_factory=dict)
    # By update id, the updates whose calls a crash has left without an answer.
    unanswered: dict[str, Update] = field(default_factory=dict)
    # The last update that was acknowledged, which the application may retry.
    last_update: Update | None = None
    # Whether its last run ended within a batch, whose records the disk may or may not have.
    was_interrupted: bool = False
    # False once the disk is destroyed or its peer has left.
    is_live: bool = True
    has_left: bool = False
    # The disk that this one is a copy of.
    source: "History | None" = None

    def copy(self, name: str) -> "History":
        """Return the history of a copy of the disk. Its application retries only acknowledged updates."""
        return replace(self, name=name, receipts=dict(self.receipts), unanswered={}, is_live=True, source=self)


class Target:
    """The average that the receipts add up to, if no acknowledged join or plain update is lost. It omits steps."""

    def __init__(self, size: int) -> None:
        self.joined_weight = 0.0
        # By generation number. A mass is relative to its generation's model.
        self.models: list[Float64Array] = [np.zeros(size)]
        self._masses: list[Float64Array] = [np.zeros(size)]

    def add_generation(self, model: Array) -> None:
        self.models.append(model.astype(np.float64))
        self._masses.append(np.zeros(len(model)))

    def add_join(self, client: Client, adopted: Array | None, generation_number: int) -> None:
        """After generation 0, a join brings only its weight, unless it has `adopted` an estimate."""
        self.joined_weight += client.weight
        if adopted is not None or not generation_number:
            model = client.model if adopted is None else adopted
            self._masses[generation_number] += client.weight * (model - self.models[generation_number])

    def add_update(self, delta: Array, weight: float, generation_number: int) -> None:
        self._masses[generation_number] += np.multiply(delta, weight, dtype=np.float64)

    def compute_average(self) -> Float64Array:
        """Return the flat target of the last generation."""
        return self.models[-1] + self._masses[-1] / self.joined_weight
