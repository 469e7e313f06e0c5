"""Constraints on the fields of dataclasses that other peers send, declared as `Annotated[int, Range(1, 65535)]`.

The serializer guarantees only types and finite floats. A value out of range could overflow in a handler and stop the
peer, or be saved and stop it again at every start. The codecs validate their own payloads.
"""

import dataclasses
import types
import typing
from collections.abc import Callable, Sized
from functools import partial
from operator import attrgetter, itemgetter
from typing import Annotated, Any, Protocol, runtime_checkable

from pushsum.errors import ProtocolError

# Takes a value and the model's stripe count, and raises ProtocolError if the value is invalid. A constraint is the
# same function with the field's name as its first parameter.
Check = Callable[[Any, int], None]


@runtime_checkable
class _HasInvariants(Protocol):
    def check_invariants(self) -> None:
        """Raise ProtocolError if fields that are each in range contradict each other."""


@dataclasses.dataclass(frozen=True, slots=True)
class Range:
    """Requires a number from `minimum` to `maximum`, inclusive."""

    minimum: float
    maximum: float

    def __call__(self, name: str, value: float, _stripe_count: int) -> None:
        if not self.minimum <= value <= self.maximum:
            check_range(name, value, self.minimum, self.maximum)


@dataclasses.dataclass(frozen=True, slots=True)
class MaxLength:
    maximum: int

    def __call__(self, name: str, value: Sized, _stripe_count: int) -> None:
        check_range(f"the length of {name}", len(value), 0, self.maximum)


def check_range(name: str, value: float, minimum: float, maximum: float) -> None:
    if not minimum <= value <= maximum:
        raise ProtocolError(f"{name} must be from {minimum:g} to {maximum:g}, got {value!r:.40}")


def _check_stripe_index(name: str, index: int, stripe_count: int) -> None:
    if not 0 <= index < stripe_count:
        check_range(name, index, 0, stripe_count - 1)


StripeIndex = Annotated[int, _check_stripe_index]
# In seconds. The limit is 30,000 years, at which a float64 clock still resolves a millisecond.
SwarmTime = Annotated[float, Range(-1e12, 1e12)]


def compile_check(annotation: Any) -> Check:
    """Return a check of every constraint and every `check_invariants` method in `annotation`, at any depth."""
    return _combine_checks(_list_checks(annotation, "the value"))


def _list_checks(annotation: Any, name: str) -> list[Check]:
    """Return the checks of the field `name`. The list is empty if it has no constraint, so that it is never visited."""
    origin, arguments = typing.get_origin(annotation), typing.get_args(annotation)
    if origin is Annotated:
        return [*(partial(constraint, name) for constraint in arguments[1:]), *_list_checks(arguments[0], name)]
    if origin in (types.UnionType, typing.Union):
        return _list_union_checks(arguments, name)
    if origin is list or (origin is tuple and arguments[-1] is Ellipsis):
        return _list_element_checks(arguments[0], name, iter)
    if origin is dict:
        return _list_element_checks(arguments[0], name, iter) + _list_element_checks(arguments[1], name, dict.values)
    if origin is tuple:
        return _list_field_checks([(itemgetter(index), each, name) for index, each in enumerate(arguments)])
    if not (isinstance(annotation, type) and dataclasses.is_dataclass(annotation)):
        return []
    hints = typing.get_type_hints(annotation, include_extras=True)
    checks = _list_field_checks(
        [(attrgetter(key), hint, f"{annotation.__name__}.{key}") for key, hint in hints.items()]
    )
    if issubclass(annotation, _HasInvariants):
        checks.append(lambda value, _: value.check_invariants())
    return checks


def _list_union_checks(members: tuple[Any, ...], name: str) -> list[Check]:
    checks = {member: _combine_checks(each) for member in members if (each := _list_checks(member, name))}
    is_optional = members[1:] == (types.NoneType,)

    def check_member(value: Any, stripe_count: int) -> None:
        if value is not None and (check := checks.get(members[0] if is_optional else type(value))) is not None:
            check(value, stripe_count)

    return [check_member] if checks else []


def _list_element_checks(annotation: Any, name: str, get_elements: Callable[[Any], Any]) -> list[Check]:
    def check_elements(check: Check, value: Any, stripe_count: int) -> None:
        for element in get_elements(value):
            check(element, stripe_count)

    return [partial(check_elements, check) for check in _list_checks(annotation, name)]


def _list_field_checks(fields: list[tuple[Callable[[Any], Any], Any, str]]) -> list[Check]:
    checks = [(get_field, check) for get_field, annotation, name in fields for check in _list_checks(annotation, name)]

    def check_fields(value: Any, stripe_count: int) -> None:
        for get_field, check in checks:
            check(get_field(value), stripe_count)

    return [check_fields] if checks else []


def _combine_checks(checks: list[Check]) -> Check:
    def check_all(value: Any, stripe_count: int) -> None:
        for check in checks:
            check(value, stripe_count)

    return checks[0] if len(checks) == 1 else check_all
