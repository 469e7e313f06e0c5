"""Print the median time of `submit_update` and `get_estimate` through `Peer` and `Client`, for a peer with no partners.

To compare two versions, run it alternately with each one's `src` in PYTHONPATH.
"""

import itertools
import statistics
import tempfile
import timeit
from pathlib import Path

import numpy as np

from pushsum import Peer, PeerInterface
from pushsum.base.arrays import Tensors
from pushsum.cluster import Cluster
from pushsum.identity.authority import create_swarm, enroll_device
from pushsum.settings import SwarmSettings

_TENSOR_COUNT = 10
# By parameter count.
_CALL_COUNTS = {10_000: 300, 5_000_000: 15}


def print_timings(label: str, peer: PeerInterface, delta: Tensors, call_count: int) -> None:
    update_ids = map(str, itertools.count())
    for name, call in (
        ("get_estimate", peer.get_estimate),
        ("submit_update", lambda: peer.submit_update(delta, update_id=next(update_ids))),
    ):
        median_s = statistics.median(timeit.repeat(call, number=1, repeat=call_count))
        print(f"{label} {name}: {1e3 * median_s:.2f} ms")


def main() -> None:
    rng = np.random.default_rng(0)
    for parameter_count, call_count in _CALL_COUNTS.items():
        rows = rng.standard_normal((_TENSOR_COUNT, parameter_count // _TENSOR_COUNT), np.float32)
        model = {f"tensor{index}": row for index, row in enumerate(rows)}
        with tempfile.TemporaryDirectory() as directory:
            swarm_directory, credentials = Path(directory, "swarm"), Path(directory, "phone.credentials")
            create_swarm(swarm_directory, SwarmSettings())
            enroll_device(swarm_directory, "phone", credentials)
            with Peer(Path(directory, "data"), credentials=credentials, model=model, listen=None) as peer:
                print_timings(f"{parameter_count} Peer", peer, model, call_count)
            with Cluster(Path(directory, "cluster")) as cluster:
                cluster.start_peer(0, model=model)
                print_timings(f"{parameter_count} Client", cluster.get_client(0), model, call_count)


if __name__ == "__main__":
    main()
