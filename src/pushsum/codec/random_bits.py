"""SHAKE-128 output: public constants that are identical on every machine and NumPy version, and secret noise."""

import hashlib
import random

import numpy as np

from pushsum.base.arrays import Array


def generate_random_words(label: str, count: int) -> Array:
    """Return `count` read-only pseudorandom uint16 values that depend only on `label`."""
    return np.frombuffer(hashlib.shake_128(label.encode()).digest(2 * count), "<u2")


def draw_secret_bytes(rng: random.Random, count: int) -> Array:
    """Return `count` read-only uniform int8 values, expanded from 128 new bits of `rng`.

    Unlike those of NumPy's generators, some of the values reveal nothing about the others.
    """
    return np.frombuffer(hashlib.shake_128(rng.randbytes(16)).digest(count), np.int8)
