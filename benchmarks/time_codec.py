"""Time each stage of the share codec on normal differences, beside the memory traffic that it cannot avoid.

python benchmarks/time_codec.py --parameters 5000000 --tensors 1
"""

import argparse
import statistics
import time
from collections import defaultdict
from collections.abc import Callable
from typing import Any

import numpy as np

from pushsum.tensors import lattice
from pushsum.tensors.delta_codec import decode_deltas, encode_deltas
from pushsum.tensors.sketch import compute_sketch, estimate_rms


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--parameters", type=int, default=5_000_000)
    parser.add_argument("--tensors", type=int, default=1, help="of log-normal sizes")
    parser.add_argument("--spread", type=float, default=2.0, help="the RMS distance in steps")
    parser.add_argument("--repeats", type=int, default=20)
    options = parser.parse_args()
    rng, size = np.random.default_rng(0), options.parameters
    ends = rng.lognormal(0, 2.5, options.tensors).cumsum()
    bounds = tuple(sorted({0, *(ends / ends[-1] * size).round().astype(int).tolist()}))
    times_ms: dict[str, list[float]] = defaultdict(lambda: [0.0] * options.repeats)

    def time_stage(name: str, function: Callable[..., Any], *arguments: Any) -> Any:
        start = time.process_time()
        result = function(*arguments)
        times_ms[name][seed] += 1e3 * (time.process_time() - start)
        return result

    byte_count = delta_byte_count = refinement_count = 0
    for seed in range(options.repeats):
        values, differences = rng.normal(size=(2, size))
        reference = values + differences
        sketches = [time_stage("two sketches", compute_sketch, vector, bounds, seed) for vector in (values, reference)]
        distances = estimate_rms(sketches[0] - sketches[1], bounds)
        steps = distances / options.spread
        rounded = time_stage("quantize", lattice.quantize, values, bounds, steps, seed)
        payload = time_stage("encode", lattice.encode_points, rounded, bounds, distances)
        decoding = time_stage("decode", lattice.decode_points, payload, reference, bounds)
        byte_count += len(payload)
        while decoding.request:
            refinement = time_stage("refine", lattice.encode_refinement, rounded, bounds, decoding.request)
            byte_count += len(decoding.request) + len(refinement)
            refinement_count += 1
            time_stage("refine", lattice.apply_refinement, decoding, refinement, bounds)
        payload, deltas = time_stage("encode deltas", encode_deltas, differences, bounds, steps)
        decoded_deltas = time_stage("decode deltas", decode_deltas, payload, bounds)
        delta_byte_count += len(payload)
        if not (np.array_equal(decoding.points, rounded.points) and np.array_equal(decoded_deltas, deltas)):
            raise RuntimeError(f"a receiver decoded other values than the sender's, with seed {seed}")
        time_stage("roofline: read float64", values.max)
        time_stage("roofline: cast to new float32", reference.astype, np.float32)
    bits, delta_bits = (8 * count / size / options.repeats for count in (byte_count, delta_byte_count))
    print(f"bits a value: lattice {bits:.3f}, deltas {delta_bits:.3f}; refinements: {refinement_count}")
    for name, samples in times_ms.items():
        best, median, worst = min(samples), statistics.median(samples), max(samples)
        print(f"{name:30} best {best:7.3f}  median {median:7.3f}  worst {worst:7.3f} ms")


if __name__ == "__main__":
    main()
