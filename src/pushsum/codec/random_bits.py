"""Pseudorandom constants that are identical on every machine and NumPy version."""

import hashlib

import numpy as np

from pushsum.arrays import Array


def generate_random_words(label: str, count: int) -> Array:
    """Return `count` read-only pseudorandom uint16 values that depend only on `label`."""
    return np.frombuffer(hashlib.shake_128(label.encode()).digest(2 * count), "<u2")
