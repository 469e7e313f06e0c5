"""What a set of disks holds together, with each entry counted once. Masses are projected.

It imports none of the peer's code, so that a mistake in the peer's merge of replicas cannot cancel itself here.
"""

import itertools
import struct
from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from typing import NamedTuple

from pushsum.base.arrays import Float64Array
from pushsum.testing.oracle.models import Model, Vector

# A label has this many units. A sum has only some of them if it was made with `mixing="pairs"`.
UNIT_COUNT = 2**48
_WHOLE_FORMAT, _PART_FORMAT = struct.Struct("<3Q"), struct.Struct("<5Q")


class LabelRange(NamedTuple):
    """The units from `low` up to `high` of one author's labels from `start` up to `stop`."""

    author_id: int
    start: int
    stop: int
    low: int = 0
    high: int = UNIT_COUNT

    def subtract_range(self, other: "LabelRange") -> list["LabelRange"]:
        """Return the disjoint pieces that remain without `other`, which has the same author."""
        start, stop = max(self.start, other.start), min(self.stop, other.stop)
        low, high = max(self.low, other.low), min(self.high, other.high)
        if start >= stop or low >= high:
            return [self]
        pieces = (
            self._replace(stop=start),
            self._replace(start=stop),
            self._replace(start=start, stop=stop, high=low),
            self._replace(start=start, stop=stop, low=high),
        )
        return [each for each in pieces if each.start < each.stop and each.low < each.high]


def encode_ranges(*ranges: tuple[int, int, int]) -> bytes:
    """Encode the author id, start and stop of ranges of whole labels, as a manifest does."""
    return b"".join(_WHOLE_FORMAT.pack(*each) for each in ranges)


class LabelSet:
    def __init__(self, ranges: Iterable[LabelRange] = ()) -> None:
        self._ranges_by_author: dict[int, list[LabelRange]] = defaultdict(list)
        self.add_ranges(ranges)

    def __iter__(self) -> Iterator[LabelRange]:
        return itertools.chain.from_iterable(self._ranges_by_author.values())

    def add_ranges(self, ranges: Iterable[LabelRange]) -> None:
        for each in ranges:
            self._ranges_by_author[each.author_id].append(each)

    def list_missing(self, ranges: Iterable[LabelRange]) -> list[LabelRange]:
        """Return the pieces of `ranges` that the set lacks."""
        missing = []
        for each in ranges:
            pieces = [each]
            for known in self._ranges_by_author.get(each.author_id, ()):
                pieces = [remaining for piece in pieces for remaining in piece.subtract_range(known)]
            missing += pieces
        return missing


class LabelledSum(Model):
    """An entry, or a sum of entries, of one stripe. `mass` includes joined models."""

    # The ranges of whole labels, from `encode_ranges`, and the other ranges, with all five fields.
    labels: bytes
    parts: bytes = b""
    weight_units: int
    mass: Vector

    def list_ranges(self) -> list[LabelRange]:
        return [
            LabelRange(*row) for row in (*_WHOLE_FORMAT.iter_unpack(self.labels), *_PART_FORMAT.iter_unpack(self.parts))
        ]


class AccountReplica(Model):
    height: int
    absorbed_ids: list[int] = []  # noqa: RUF012
    final: LabelledSum
    # A sum with a lower key takes precedence.
    tentative: dict[int, LabelledSum] = {}  # noqa: RUF012


@dataclass(slots=True)
class StripeTotal:
    labels: LabelSet
    weight_units: int
    mass: Float64Array

    def add_sum(self, added: LabelledSum) -> None:
        self.labels.add_ranges(added.list_ranges())
        self.weight_units += added.weight_units
        self.mass = self.mass + added.mass

    def add_entry(self, entry: LabelledSum, prefix: LabelledSum | None) -> None:
        """Add what the total lacks of `entry`: some of its units, or what follows the shorter entry `prefix`."""
        (whole,) = entry.list_ranges()
        for piece in self.labels.list_missing([whole]):
            mass, units = entry.mass, entry.weight_units
            if prefix and (piece.start, piece.stop) == (prefix.list_ranges()[0].stop, whole.stop):
                mass, units = mass - prefix.mass, units - prefix.weight_units
            elif (piece.start, piece.stop) != (whole.start, whole.stop):
                continue
            self.labels.add_ranges([piece])
            self.weight_units += units * piece.high // UNIT_COUNT - units * piece.low // UNIT_COUNT
            self.mass = self.mass + mass * ((piece.high - piece.low) / UNIT_COUNT)


class StripeContents(Model):
    # The latest replica of each account, by id.
    accounts: dict[int, AccountReplica] = {}  # noqa: RUF012
    # What the authors keep because it is not final. Each has one range of labels.
    entries: list[LabelledSum] = []  # noqa: RUF012
    # The sum of the authors' rounding remainders, which have no labels.
    remainder: Vector
    # The weight of the joins of earlier generations.
    carried_weight_units: int = 0
    # The authors whose own blocks have their own entries, and were on no other disk as far as they knew.
    unreplicated_author_ids: set[int] = set()  # noqa: RUF012

    def __add__(self, other: "StripeContents") -> "StripeContents":
        replicas = sorted([*self.accounts.items(), *other.accounts.items()], key=lambda item: item[1].height)
        absorbed_ids = {account_id for _, account in replicas for account_id in account.absorbed_ids}
        return StripeContents(
            accounts={account_id: account for account_id, account in replicas if account_id not in absorbed_ids},
            entries=[*self.entries, *other.entries],
            remainder=self.remainder + other.remainder,
            carried_weight_units=max(self.carried_weight_units, other.carried_weight_units),
            unreplicated_author_ids=self.unreplicated_author_ids | other.unreplicated_author_ids,
        )

    def compute_total(self) -> StripeTotal:
        """Return the final sums, plus each tentative sum that overlaps nothing before it, plus the other entries."""
        total = StripeTotal(LabelSet(), self.carried_weight_units, self.remainder)
        for account in self.accounts.values():
            total.add_sum(account.final)
        tentative_sums = {key: each for account in self.accounts.values() for key, each in account.tentative.items()}
        for key in sorted(tentative_sums):
            if total.labels.list_missing(ranges := tentative_sums[key].list_ranges()) == ranges:
                total.add_sum(tentative_sums[key])
        # A copy of a disk can have a prefix of the original's entry.
        prefixes: dict[tuple[int, int], LabelledSum] = {}
        for entry in sorted(self.entries, key=LabelledSum.list_ranges):
            author_id, start, *_ = entry.list_ranges()[0]
            total.add_entry(entry, prefixes.get((author_id, start)))
            prefixes[author_id, start] = entry
        return total


class Contents(Model):
    """Masses are relative to the generation's model. The default stands for no disk."""

    generation: int = -1
    stripes: list[StripeContents] = []  # noqa: RUF012

    def __add__(self, other: "Contents") -> "Contents":
        """Merge two sets of disks. A later generation replaces an earlier one."""
        if self.generation != other.generation:
            return max(self, other, key=lambda each: each.generation)
        stripes = [first + second for first, second in zip(self.stripes, other.stripes, strict=True)]
        return Contents(generation=self.generation, stripes=stripes)

    def compute_totals(self) -> list[StripeTotal]:
        return [stripe.compute_total() for stripe in self.stripes]
