"""Reads from its markers which contributions an estimate is the average of, and checks Exactly once.

In each stripe, an estimate must be `model + sum(coefficient * weight * mass) / divisor`, plus a fraction of each step.
`model` is the generation's. `mass` is an update, or a joined model minus `model`. Each coefficient is 0 or 1, or in
pairs any value between. The divisor is the weight of the joins that count.
That of the updates also has the weight of an author whose updates count while its join has dropped out.

Joins have no markers to show that weight in a later generation, or once the swarm has trained. The updates' markers
then give the divisor, which must be the same for all of them and at most the total weight.
An update is magnified if its author's weight exceeds the divisor.
"""

import enum
import math
from collections.abc import Sequence
from dataclasses import dataclass, replace
from itertools import combinations

import numpy as np

from pushsum.base.arrays import Array, Float64Array
from pushsum.tensors.arithmetic import compute_rms
from pushsum.tensors.stripes import Stripe
from pushsum.testing.simulator.history import Client
from pushsum.testing.simulator.marked_workload import Markers
from pushsum.testing.simulator.violations import PromiseViolationError, require

# An adopter's join has the markers of the estimate that it copied, so a reading tries each subset of these joins.
MAX_ADOPTION_COUNT = 10
_COEFFICIENT_TOLERANCE = 1e-4
# In pairs, a contribution is whole within the tolerance of Convergence.
_PAIRS_TOLERANCE = 1e-3
# Above the rounding error of a float32 estimate.
_RELATIVE_TOLERANCE = 5e-7
# The rounding error of a sum, over `agreement_tolerance` times the total RMS of all masses.
_ROUNDING_FACTOR = 3.0
# A step is rounded this finely, whatever `agreement_tolerance` is.
_STEP_TOLERANCE = 3e-4
# Above the rounding error of a marker.
_MIN_LEVEL = 1e-9


class Kind(enum.Enum):
    JOIN = enum.auto()
    ADOPTION = enum.auto()
    UPDATE = enum.auto()
    STEP = enum.auto()


@dataclass(frozen=True, slots=True, eq=False)
class Contribution:
    name: str
    kind: Kind
    client: Client
    # A set of contributions is an integer with the `bit` of each.
    bit: int
    mass: Float64Array
    # None for an adoption.
    marker_index: int | None


@dataclass(frozen=True, slots=True, eq=False)
class StripeReading:
    """One explanation of a stripe's markers."""

    # The joins and updates that count whole, and the steps that count at all.
    counted: int
    # Infinite if nothing depends on it.
    divisor: float
    # The multiple of each contribution's mass, in the order in which they were added.
    factors: Float64Array


@dataclass(frozen=True, slots=True, eq=False)
class Composition:
    """For each stripe of an estimate, its readings. It has several only if an adoption may or may not count."""

    generation_number: int
    stripes: tuple[tuple[StripeReading, ...], ...]

    def find_missing(self, expected: int) -> int:
        """Return the contributions in `expected` that some stripe lacks."""
        missing = 0
        for readings in self.stripes:
            missing |= min((expected & ~each.counted for each in readings), key=int.bit_count)
        return missing

    def list_possible(self) -> list[int]:
        """Return for each stripe the contributions that count in any reading."""
        sets = [0] * len(self.stripes)
        for index, readings in enumerate(self.stripes):
            for reading in readings:
                sets[index] |= reading.counted
        return sets

    def find_certain(self) -> int:
        """Return the contributions that count in every reading of every stripe."""
        certain = -1
        for readings in self.stripes:
            for reading in readings:
                certain &= reading.counted
        return certain


@dataclass(frozen=True, slots=True)
class ReadingRules:
    agreement_tolerance: float
    is_pairs: bool


class CoefficientReader:
    """The contributions to one generation."""

    def __init__(
        self, number: int, model: Float64Array, stripes: Sequence[Stripe], markers: Markers, rules: ReadingRules
    ) -> None:
        self.items: list[Contribution] = []
        self.has_steps = False
        # In a swarm that has trained, a join adopts the average of the updates, which no receipt shows.
        self.has_unknown_adoptions = False
        # Of all peers that have joined this generation or an earlier one.
        self.joined_weight = 0.0
        self._number, self._model, self._stripes, self._markers, self._rules = number, model, stripes, markers, rules
        # By stripe index, `has_unknown_adoptions` and values. Most peers agree bit for bit.
        self._cache: dict[tuple[int, bool, bytes], tuple[StripeReading, ...]] = {}
        self._total_rms = [np.zeros(len(stripe.tensor_sizes)) for stripe in stripes]

    @property
    def has_join_markers(self) -> bool:
        """Whether the divisor is the weight of the joins whose markers count."""
        return self._number == 0 and not self.has_steps

    def add_contribution(self, name: str, kind: Kind, client: Client, values: Array) -> Contribution:
        mass = values - self._model if kind in (Kind.JOIN, Kind.ADOPTION) else values.astype(np.float64)
        marker_index = None if kind is Kind.ADOPTION else self._markers.find_index(values)
        self.items.append(contribution := Contribution(name, kind, client, 1 << len(self.items), mass, marker_index))
        for stripe in self._stripes:
            self._total_rms[stripe.index] += client.weight * compute_rms(stripe.select(values), stripe.bounds)
        if kind is Kind.ADOPTION or (kind is Kind.STEP and not self.has_steps):
            self._cache.clear()
        self.has_steps |= kind is Kind.STEP
        if sum(each.kind is Kind.ADOPTION for each in self.items) > MAX_ADOPTION_COUNT:
            raise ValueError(f"the oracle can follow at most {MAX_ADOPTION_COUNT} joins by adopt in one generation")
        return contribution

    def list_members(self, contribution_set: int) -> list[Contribution]:
        return [each for each in self.items if each.bit & contribution_set]

    def format_names(self, contribution_set: int) -> str:
        return _abbreviate([each.name for each in self.list_members(contribution_set)])

    def read_estimate(self, values: Array, source: str) -> Composition:
        """Return what the flat `values` consist of, or raise PromiseViolationError."""
        stripes = []
        for stripe in self._stripes:
            key = stripe.index, self.has_unknown_adoptions, stripe.select(values).tobytes()
            if key not in self._cache:
                self._cache[key] = self._read_stripe(stripe, values, f"stripe {stripe.index} of {source}")
            stripes.append(self._cache[key])
        return Composition(self._number, tuple(stripes))

    def compute_target(self, composition: Composition, required: int) -> Float64Array:
        """Return the exact average of `composition`, with the whole of each contribution in `required`."""
        parts = []
        for stripe, readings in zip(self._stripes, composition.stripes, strict=True):
            reading = min(readings, key=lambda each: (required & ~each.counted).bit_count())
            factors = reading.factors.copy()
            if self._rules.is_pairs and self.has_join_markers and math.isfinite(reading.divisor):
                items = self.items[: len(factors)]
                factors = np.where(
                    [each.bit & required for each in items], _list_weights(items) / reading.divisor, factors
                )
                factors /= factors @ [each.kind in (Kind.JOIN, Kind.ADOPTION) for each in items]
            parts.append(self._combine_masses(stripe, factors))
        return np.concatenate(parts)

    def _combine_masses(self, stripe: Stripe, factors: Float64Array) -> Float64Array:
        values: Float64Array = stripe.select(self._model).copy()
        for index in np.flatnonzero(factors):
            values += factors[index] * stripe.select(self.items[index].mass)
        return values

    def _read_stripe(self, stripe: Stripe, estimate: Array, source: str) -> tuple[StripeReading, ...]:
        values = stripe.select(estimate).astype(np.float64)
        require(np.isfinite(values).all(), "exactly once", f"{source} is not finite")
        markers = values[self._markers.indexes[stripe.index]]
        # An adoption has no marker of its own, and reads as 0.
        levels = np.array([0.0 if each.marker_index is None else markers[each.marker_index] for each in self.items])
        kinds = np.array([each.kind for each in self.items], object)
        # Progress holds a fraction of each step, and of each model in the average from which training started.
        is_fractional = (kinds == Kind.STEP) | ((kinds == Kind.JOIN) & self.has_steps) | self.has_unknown_adoptions
        # An adopted estimate has an update at most once, and so has the average of the updates.
        limits = np.where((kinds == Kind.UPDATE) & self.has_unknown_adoptions, 2, 1)
        self._check_range(np.where(is_fractional, levels, 0), limits, source)
        present = _to_set(is_fractional & (levels > _MIN_LEVEL))
        if self.has_unknown_adoptions:
            readings = [StripeReading(_to_set(kinds == Kind.ADOPTION), math.inf, levels)]
        elif self._rules.is_pairs:
            readings = [self._read_fractions(kinds, levels, ~is_fractional, source)]
        else:
            readings = self._read_whole_coefficients(stripe, kinds, levels, ~is_fractional, source)
        readings = [replace(each, counted=each.counted | present) for each in readings]
        matches = tuple(each for each in readings if self._matches_data(stripe, values, each))
        if not matches:
            details = f"{source} has the markers of {self.format_names(readings[0].counted)}, but other data"
            raise PromiseViolationError("exactly once", details)
        return matches

    def _matches_data(self, stripe: Stripe, values: Float64Array, reading: StripeReading) -> bool:
        error = compute_rms(values - self._combine_masses(stripe, reading.factors), stripe.bounds)
        divisor, tolerance = reading.divisor, self._rules.agreement_tolerance
        if self.has_steps:
            tolerance = max(tolerance, _STEP_TOLERANCE)
            # The divisors of steps, and of the average from which training started, may be one peer's weight.
            divisor = min(each.client.weight for each in self.items)
        scale = self._total_rms[stripe.index] / divisor + compute_rms(stripe.select(self._model), stripe.bounds)
        limit = _ROUNDING_FACTOR * tolerance * scale
        return bool((error <= limit + _RELATIVE_TOLERANCE * compute_rms(values, stripe.bounds)).all())

    def _check_range(self, coefficients: Float64Array, limits: Array | int, source: str) -> None:
        tolerance = _PAIRS_TOLERANCE if self._rules.is_pairs else _COEFFICIENT_TOLERANCE
        wrong_indexes = np.flatnonzero((coefficients < -tolerance) | (coefficients > limits + tolerance))
        problems = [f"{self.items[index].name} {coefficients[index]:.6g} times" for index in wrong_indexes]
        require(not problems, "exactly once", f"{source} counts {_abbreviate(problems)}")

    def _read_fractions(self, kinds: Array, levels: Float64Array, is_averaged: Array, source: str) -> StripeReading:
        """Only ratios of coefficients show in an estimate, so the greatest of a join is taken to be 1."""
        ratios = is_averaged * levels / _list_weights(self.items)
        scale = ratios[(kinds == Kind.JOIN) | (not self.has_join_markers)].max(initial=0.0)
        require(scale or not ratios.any(), "exactly once", f"{source} has mass without weight")
        coefficients = ratios / (scale or 1)
        self._check_range(coefficients, 1, source)
        if self.has_join_markers:
            # The divisor of the updates also has the part of each author's join that does not count.
            is_update = kinds == Kind.UPDATE
            authors = {self.items[index].client for index in np.flatnonzero(is_update & (levels > _MIN_LEVEL))}
            is_author_join = (kinds == Kind.JOIN) & [each.client in authors for each in self.items]
            missing_weight = (is_author_join * (1 - coefficients)) @ _list_weights(self.items)
            coefficients = coefficients + is_update * ratios * missing_weight
        is_counted = (coefficients > 1 - _PAIRS_TOLERANCE) | (kinds == Kind.ADOPTION)
        return StripeReading(_to_set(is_counted), 1 / scale if scale else math.inf, levels)

    def _read_whole_coefficients(
        self, stripe: Stripe, kinds: Array, levels: Float64Array, is_averaged: Array, source: str
    ) -> list[StripeReading]:
        items, weights = self.items, _list_weights(self.items)
        is_whole = is_averaged & (kinds != Kind.ADOPTION)
        # In these units, a marker times the divisor is its coefficient plus the part of the adoptions that count.
        ratios = is_whole * levels / weights
        indexes = self._markers.indexes[stripe.index][[each.marker_index or 0 for each in items]]
        subsets = [(np.zeros(len(items), bool), np.zeros(len(items)))]
        for index in np.flatnonzero(kinds == Kind.ADOPTION):
            part = is_whole * weights[index] * stripe.select(items[index].mass)[indexes] / weights
            subsets += [(mask | (np.arange(len(items)) == index), total + part) for mask, total in subsets]
        readings, fewest_problems = [], None
        for is_adopted, part in subsets:
            # The marker of a contribution that counts gives the inverse of the divisor, and any other a lower value.
            is_marked = ratios > (ratios / (1 + part)).max(initial=0.0) * (0.5 + part)
            for is_counted in (is_marked, np.zeros_like(is_marked))[: 1 + is_adopted.any()]:
                divisor, problems = self._check_hypothesis(is_counted, is_adopted, ratios, part)
                if not problems:
                    factors = levels if self.has_steps else (is_counted | is_adopted) * weights / divisor
                    readings.append(StripeReading(_to_set(is_counted | is_adopted), divisor, factors))
                elif fewest_problems is None or len(problems) < len(fewest_problems):
                    fewest_problems = problems
        for is_adopted, part in subsets if self.has_join_markers and not readings else ():
            readings += self._read_with_dropped_joins(kinds, is_adopted, ratios, part)
        require(readings, "exactly once", f"{source} counts {_abbreviate(fewest_problems or [])}")
        return readings

    def _read_with_dropped_joins(
        self, kinds: Array, is_adopted: Array, ratios: Float64Array, part: Float64Array
    ) -> list[StripeReading]:
        """Return the readings in which the updates' divisor also has authors whose joins do not count."""
        items, weights, is_update = self.items, _list_weights(self.items), kinds == Kind.UPDATE
        join_ratios = ratios * ~is_update
        is_marked = join_ratios > (join_ratios / (1 + part)).max(initial=0.0) * (0.5 + part)
        readings = []
        for is_joined in (is_marked, np.zeros_like(is_marked))[: 1 + is_adopted.any()]:
            joined = {items[index].client for index in np.flatnonzero(is_joined | is_adopted)}
            if not (divisor := math.fsum(each.weight for each in joined)):
                continue
            # The coefficient of each update, over the divisor of the updates.
            own_ratios = (ratios - part / divisor) * is_update
            is_added = own_ratios > max(own_ratios.max() / 2, _COEFFICIENT_TOLERANCE / weights.sum())
            absent = {items[index].client for index in np.flatnonzero(is_added)} - joined
            for clients in (each for count in range(len(absent)) for each in combinations(absent, count + 1)):
                update_divisor = divisor + math.fsum(each.weight for each in clients)
                coefficients = np.where(is_update, own_ratios * update_divisor, ratios * divisor - part)
                is_exact = (
                    abs(coefficients - (is_joined | is_added)) <= _COEFFICIENT_TOLERANCE + _RELATIVE_TOLERANCE * part
                )
                if is_exact.all() and all(each.weight <= update_divisor for each in absent):
                    factors = weights * ((is_joined | is_adopted) / divisor + is_added / update_divisor)
                    readings.append(StripeReading(_to_set(is_joined | is_adopted | is_added), divisor, factors))
        return readings

    def _check_hypothesis(
        self, is_counted: Array, is_adopted: Array, ratios: Float64Array, part: Float64Array
    ) -> tuple[float, list[str]]:
        """Return the divisor if these contributions count, and what contradicts that."""
        counted = [self.items[index] for index in np.flatnonzero(is_counted | is_adopted)]
        joined = {each.client for each in counted if each.kind is not Kind.UPDATE}
        problems, margin = [], 1 + _COEFFICIENT_TOLERANCE
        if self.has_join_markers:
            divisor = math.fsum(each.weight for each in joined)
        else:
            divisor = float((is_counted + part).sum() / ratios.sum()) if ratios.any() else 0.0
            if divisor > self.joined_weight * margin:
                problems.append(f"a divisor of {divisor:.6g}, above the joined weight {self.joined_weight:.6g}")
        problems += [
            f"{each.name} magnified {each.client.weight / divisor:.6g} times"
            for each in counted
            if 0 < divisor * margin < each.client.weight
        ]
        if not divisor and ratios.any():
            problems.append("mass without weight")
        coefficients = ratios * divisor - part
        is_wrong = abs(coefficients - is_counted) > _COEFFICIENT_TOLERANCE + _RELATIVE_TOLERANCE * part
        problems += [f"{self.items[index].name} {coefficients[index]:.6g} times" for index in np.flatnonzero(is_wrong)]
        return divisor or math.inf, problems


def _list_weights(items: Sequence[Contribution]) -> Float64Array:
    return np.array([each.client.weight for each in items])


def _to_set(mask: Array) -> int:
    return int.from_bytes(np.packbits(mask, bitorder="little").tobytes(), "little")


def _abbreviate(names: list[str]) -> str:
    return ", ".join(names[:6]) + (f" and {len(names) - 6} more" if len(names) > 6 else "")
