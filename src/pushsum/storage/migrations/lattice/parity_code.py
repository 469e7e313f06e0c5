"""The decoder of a low-density parity-check code: layered min-sum in 8-bit integers.

Logs of disk format 1 contain these checks, so its results must never change.

In a layer of `width` checks, bit `i` belongs to check `i % width`. A layer is then just another shape of the same
flat array, so decoding needs no gather or scatter, and every operation is a dense SIMD pass.
"""

from itertools import accumulate, pairwise

import numpy as np

from pushsum.base.arrays import Array

# Added to the base width. No two pairs of these have the same difference, which avoids the lightest codewords.
_WIDTH_OFFSETS = (0, 37, 311)
# The initial reliability and one message from each layer must add up to at most 127.
_MAX_RELIABILITY = 55
_MAX_MESSAGE = 24
_MAX_ITERATION_COUNT = 12


def count_checks(width: int) -> int:
    return len(_WIDTH_OFFSETS) * width + sum(_WIDTH_OFFSETS)


def correct_wrap_counts(wrap_counts: Array, residuals: Array, parities: Array, width: int, tolerance: int) -> None:
    """Correct `wrap_counts` in place until they match the packed `parities` in all but about `tolerance` values.

    `residuals` are the rounding errors of `wrap_counts`. They are overwritten, and only their signs remain valid.
    """
    syndrome = _compute_parities(wrap_counts, width)
    syndrome ^= np.unpackbits(parities, count=len(syndrome))
    # For normal differences, the log-likelihood ratio is proportional to the distance from the wrap boundary.
    residuals *= np.float32(2 * _MAX_RELIABILITY)
    reliabilities = _MAX_RELIABILITY - np.abs(residuals.astype(np.int8))
    flips = _find_flips(reliabilities, syndrome, width, tolerance)
    moves = np.sign(residuals[flips])
    wrap_counts[flips] += moves.astype(np.int32)
    residuals[flips] = -moves


def _compute_parities(bits: Array, width: int) -> Array:
    """Return the uint8 parity of every check over the lowest bits of the integers `bits`."""
    padded = np.zeros(len(bits) + width + _WIDTH_OFFSETS[-1], np.uint8)
    padded[: len(bits)] = bits
    parities: Array = np.concatenate([np.bitwise_xor.reduce(layer) for layer in _view_layers(padded, len(bits), width)])
    return parities & np.uint8(1)


def _find_flips(reliabilities: Array, syndrome: Array, width: int, tolerance: int) -> Array:
    """Return the positions of the bits that are probably wrong, or none if decoding does not converge.

    `reliabilities` are int8 in [0, _MAX_RELIABILITY]; `syndrome` is 1 for each failed check. Decoding stops once
    about `tolerance` wrong bits remain.
    """
    size = len(reliabilities)
    # Beliefs are odd and messages even, so no belief is ever zero and its sign is always 1 or -1.
    beliefs = np.full(size + width + _WIDTH_OFFSETS[-1], _MAX_RELIABILITY, np.int8)
    np.bitwise_or(reliabilities, 1, out=beliefs[:size])
    layers = _view_layers(beliefs, size, width)
    parity_signs, starts = -syndrome.view(np.int8), accumulate((layer.shape[1] for layer in layers), initial=0)
    parities = [parity_signs[start:end] for start, end in pairwise(starts)]
    messages = [np.zeros(layer.shape, np.int8) for layer in layers]
    failure_counts: list[int] = []
    for step_index in range(_MAX_ITERATION_COUNT * len(layers)):
        index = step_index % len(layers)
        failure_counts.append(int(np.count_nonzero((np.bitwise_xor.reduce(layers[index]) ^ parities[index]) < 0)))
        if failure_counts[-1] <= tolerance:
            break
        if step_index >= 3 * len(layers) and failure_counts[-1] > 0.97 * failure_counts[-1 - 2 * len(layers)]:
            break
        _update_layer(layers[index], messages[index], parities[index])
    has_converged = 2 * failure_counts[-1] <= max(failure_counts[0], 2 * tolerance)
    return np.flatnonzero(beliefs[: size * has_converged] < 0)


def _view_layers(padded: Array, size: int, width: int) -> list[Array]:
    layer_widths = [width + offset for offset in _WIDTH_OFFSETS]
    return [padded[: -(-size // layer_width) * layer_width].reshape(-1, layer_width) for layer_width in layer_widths]


def _update_layer(beliefs: Array, messages: Array, parities: Array) -> None:
    """Replace the layer's messages: each bit gets the others' smallest magnitude and the sign that they imply."""
    beliefs -= messages
    excess = np.abs(beliefs, out=messages).view(np.uint8)
    smallest = excess.min(axis=0)
    # The minimum wraps around to 255, or -1 as int8, so the next reduction finds the second smallest magnitude.
    excess -= smallest + 1
    second = excess.min(axis=0) + smallest + 1
    low, high = _scale_message(smallest), _scale_message(second)
    check_signs = ((np.bitwise_xor.reduce(beliefs) ^ parities) >> 7) | 1
    messages >>= 7
    messages &= (high - low) * check_signs
    messages += low * check_signs
    messages *= np.sign(beliefs)
    beliefs += messages


def _scale_message(magnitudes: Array) -> Array:
    """Min-sum overestimates reliability, which a factor of 3/4 offsets. The result is even."""
    # np.minimum has no SIMD loop for a scalar operand.
    scaled: Array = np.minimum(magnitudes - magnitudes // 4, np.full_like(magnitudes, _MAX_MESSAGE)) & 0xFE
    return scaled.view(np.int8)
