"""Prints the rounds and bytes until every simulated peer is within 1e-3 after one update each. A tenth are slow.

    python -m tests.pairs.measure_convergence MIXING PEER_COUNT PARAMETER_COUNT FULL_COUNT CHUNK_BYTES WARMUP_ROUNDS

It differs from `pushsum simulate --peers` by using one stripe and larger chunks, which takes far fewer messages.
"""

import sys

from pushsum.settings import SwarmSettings
from pushsum.testing.simulator import convergence

if __name__ == "__main__":
    peer_count, parameter_count, full_parameter_count, chunk_size_bytes, warmup_rounds = map(int, sys.argv[2:])
    convergence.choose_stripe_count = lambda _: 1
    convergence._MIN_CHUNK_SIZE_BYTES = chunk_size_bytes
    config = convergence.ConvergenceConfig(
        peer_count,
        parameter_count,
        slow_fraction=0.1,
        warmup_rounds=warmup_rounds,
        tracking_rounds=0,
        full_parameter_count=full_parameter_count,
        settings=SwarmSettings(mixing=sys.argv[1]),
    )
    result = convergence.simulate_convergence(config, lambda index, error: print(index, f"{error:.2g}", flush=True))
    print(f"{result.worst_tensor_rounds} rounds, mean bytes {result.mean_bytes_by_kind}")
    names = "epochs_settled", "epochs_bypassed"
    print({name: round(result.counters.get(name, 0) * peer_count) for name in names})
    print(f"mean {result.mean_bytes_sent:.3g} bytes, busiest {result.busiest_bytes_sent:.3g} bytes")
