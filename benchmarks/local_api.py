"""Print the median times of `submit_update` and `get_estimate`, through `Peer`, `Client` and HTTP, for a lone peer.

Each update is published before the next, except in the column "burst". To compare two versions, run it alternately
with each one's `src` in PYTHONPATH. Name models as arguments to run only those.
"""

import http.client
import itertools
import socket
import statistics
import sys
import tempfile
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

import numpy as np
import safetensors.numpy

from pushsum import Peer, PeerInterface
from pushsum.base.arrays import Tensors
from pushsum.cluster import Cluster
from pushsum.identity.authority import create_swarm, enroll_device
from pushsum.settings import SwarmSettings

# The parameter count, the tensor count and the call count.
_MODELS = {
    "10k": (10_000, 10, 200),
    "5M": (5_000_000, 10, 7),
    "5M-in-2000": (5_000_000, 2000, 7),
    "50M": (50_000_000, 10, 3),
}
_update_ids = map(str, itertools.count())


def measure_call_s(call: Callable[[], object]) -> float:
    started_at = time.perf_counter()
    call()
    return time.perf_counter() - started_at


def wait_until_published(peer: PeerInterface, update_id: str) -> None:
    peer.wait_for_estimate(mixed_after=peer.get_receipt(update_id), timeout_s=120)


def print_timings(
    label: str, peer: PeerInterface, submit: Callable[[str], object], read: Callable[[], object], call_count: int
) -> None:
    samples: dict[str, list[float]] = {"submit": [], "publish": [], "get_estimate": []}
    for update_id in itertools.islice(_update_ids, call_count):
        samples["submit"].append(measure_call_s(partial(submit, update_id)))
        samples["publish"].append(measure_call_s(partial(wait_until_published, peer, update_id)))
        samples["get_estimate"].append(measure_call_s(read))
    update_ids = list(itertools.islice(_update_ids, call_count))
    samples["burst"] = [measure_call_s(partial(submit, each)) for each in update_ids]
    wait_until_published(peer, update_ids[-1])
    columns = (f"{name} {1e3 * statistics.median(each):7.1f} ms" for name, each in samples.items())
    print(f"{label:18}", *columns, sep="   ", flush=True)


def print_peer_timings(label: str, peer: PeerInterface, delta: Tensors, call_count: int) -> None:
    print_timings(label, peer, lambda each: peer.submit_update(delta, update_id=each), peer.get_estimate, call_count)


def print_http_timings(label: str, peer: PeerInterface, socket_path: Path, delta: Tensors, call_count: int) -> None:
    body = safetensors.numpy.save(delta)

    def send_request(method: str, path: str, body: bytes | None = None) -> None:
        connection = http.client.HTTPConnection("localhost")
        # It must never fall back to TCP.
        connection.auto_open = False
        with socket.socket(socket.AF_UNIX) as connection.sock:
            connection.sock.connect(str(socket_path))
            connection.request(method, path, body)
            response = connection.getresponse()
            assert response.read() and response.status == http.HTTPStatus.OK, response.status

    read = partial(send_request, "GET", "/v1/estimate")
    print_timings(
        label, peer, lambda each: send_request("POST", f"/v1/updates?update_id={each}", body), read, call_count
    )


def main() -> None:
    for name in sys.argv[1:] or _MODELS:
        parameter_count, tensor_count, call_count = _MODELS[name]
        rows = np.random.default_rng(0).standard_normal(
            (tensor_count, 50, parameter_count // tensor_count // 50), np.float32
        )
        model = {f"tensor{index}": row for index, row in enumerate(rows)}
        with tempfile.TemporaryDirectory() as directory:
            swarm_directory, credentials = Path(directory, "swarm"), Path(directory, "phone.credentials")
            create_swarm(swarm_directory, SwarmSettings())
            enroll_device(swarm_directory, "phone", credentials)
            with Peer(Path(directory, "data"), credentials=credentials, model=model, listen=None) as peer:
                print_peer_timings(f"{name} Peer", peer, model, call_count)
            with Cluster(Path(directory, "cluster")) as cluster:
                cluster.start_peer(0, model=model)
                client = cluster.get_client(0)
                print_peer_timings(f"{name} Client", client, model, call_count)
                print_http_timings(f"{name} HTTP", client, client.socket_path, model, call_count)


if __name__ == "__main__":
    main()
