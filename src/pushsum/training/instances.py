"""Finds the objects of a class that nothing else leads to, such as a model's optimizers."""

import gc
from typing import TypeVar

T = TypeVar("T")


def find_instances(*base_classes: type[T]) -> list[T]:
    """Return the instances of `base_classes` that `gc.freeze()` has not hidden. Each one refers to its class.

    `gc.get_objects()` would also hold the tuples that other threads are building, which then raise SystemError.
    """
    classes = list(base_classes)
    for each in classes:
        classes += each.__subclasses__()
    # Not `isinstance`, which reads `__class__` and so resolves proxies and lazy objects.
    return [each for each in gc.get_referrers(*classes) if issubclass(type(each), base_classes)]
