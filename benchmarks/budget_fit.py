"""Count the updates that fit into a budget: one peer with it, beside two with none, on loopback.

Each budget prints one line of JSON, after its peer has spent it and then left on the reserve.
"""

import contextlib
import json
import tempfile
import time
from pathlib import Path
from typing import Any

import numpy as np

from pushsum import Budget, BudgetError, Peer, PeerTimeoutError
from pushsum.identity.authority import create_swarm, enroll_device
from pushsum.settings import SwarmSettings

PARAMETER_COUNT = 5_000_000
ROUND_PERIOD_S = 2.0
DURATION_S = 30
BUDGETS = (
    Budget(duration_s=DURATION_S, network_bytes=44e6),
    Budget(duration_s=DURATION_S, network_bytes=200e6),
    Budget(duration_s=DURATION_S, disk_bytes=198e6),
    Budget(duration_s=DURATION_S, disk_bytes=1e9),
)


def spend_budget(peer: Peer, rng: np.random.Generator) -> None:
    """Submit a dense update whenever the last is published, until the peer is dormant for good."""
    while not ((status := peer.get_status()).is_budget_spent and status.phase == "dormant"):
        time.sleep(0.05)
        with contextlib.suppress(BudgetError, PeerTimeoutError):
            if status.is_current and status.mixed_update_index == status.update_count:
                delta = {"w": 0.01 * rng.standard_normal(PARAMETER_COUNT, np.float32)}
                peer.submit_update(delta, update_id=str(status.update_count))


def measure_budget(budget: Budget, directory: Path) -> dict[str, float | None]:
    rng = np.random.default_rng(0)
    model = {"w": rng.standard_normal(PARAMETER_COUNT, np.float32)}
    create_swarm(directory / "swarm", SwarmSettings(round_period_s=ROUND_PERIOD_S))

    def open_peer(name: str, **options: Any) -> Peer:
        enroll_device(directory / "swarm", name, credentials := directory / f"{name}.credentials")
        return Peer(directory / name, credentials=credentials, model=model, listen="127.0.0.1:0", **options)

    with open_peer("first") as first, open_peer("second", seeds=[first.address]) as second:
        second.wait_for_estimate()
        with open_peer("phone", seeds=[first.address], budget=budget) as phone:
            spend_budget(phone, rng)
            status = phone.get_status()
            phone.leave()
    return {
        "network_bytes": budget.network_bytes,
        "disk_bytes": budget.disk_bytes,
        "published_update_count": status.mixed_update_index,
        "bytes_sent": status.counters["bytes_sent"],
        "disk_bytes_written": status.counters["disk_bytes_written"],
    }


def main() -> None:
    for budget in BUDGETS:
        with tempfile.TemporaryDirectory() as directory:
            print(json.dumps(measure_budget(budget, Path(directory))), flush=True)


if __name__ == "__main__":
    main()
