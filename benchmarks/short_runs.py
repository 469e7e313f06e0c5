"""Simulates half-hour slots in which a tenth of the phones run a short job, and prints how a peer's costs grow.

python benchmarks/short_runs.py [--slots 1000] [--steps] [--uninstall-rate 0.02]

Nobody runs between two slots but a dedicated seed. Each line has the means over the last 50 slots, for one stripe.
"""

import argparse
import json
import logging
from collections import defaultdict
from statistics import fmean

from pushsum.settings import SwarmSettings
from pushsum.storage.share_format import SHARE_FORMAT
from pushsum.storage.store import SnapshotPolicy
from pushsum.testing.simulator.device import Device
from pushsum.testing.simulator.network import LinkModel
from pushsum.testing.simulator.scheduler import Scheduler
from pushsum.testing.simulator.swarm import Swarm, SwarmConfig
from pushsum.testing.simulator.traffic import count_bytes_sent
from pushsum.testing.workloads import Workload

PHONE_COUNT, AWAKE_COUNT, PARAMETER_COUNT = 40, 4, 2048
SLOT_ROUNDS, CATCH_UP_ROUNDS, UPDATE_ROUNDS, IDLE_ROUNDS = 180, 5, 5, 4
KILL_RATE = 0.2
WINDOW_SLOT_COUNT = 50


class Fleet:
    def __init__(self, seed: int, *, uses_steps: bool, uninstall_rate: float) -> None:
        # The awake phones can fill a batch, and short logs make the restarts cheap to simulate.
        settings = SwarmSettings(min_aggregation_count=3)
        policy = SnapshotPolicy(max_log_ratio=0.25, min_log_bytes=0)
        config = SwarmConfig(settings, LinkModel(2.5e6, 0.05, 1.0), 1, policy, 0.01)
        self.swarm = Swarm(config, Workload(PHONE_COUNT, PARAMETER_COUNT, seed), Scheduler())
        self.uses_steps, self.uninstall_rate = uses_steps, uninstall_rate
        self.samples: defaultdict[str, list[float]] = defaultdict(list)
        self.destroyed_ids: set[int] = set()
        self.swarm.add_seed("seed")
        self.names = [f"phone{index}" for index in range(PHONE_COUNT)]
        for name in self.names:
            self.swarm.add_host(name, ["seed"])
            self.swarm.add_peer(name, weight=1.0)
        self.swarm.run_rounds(10)
        self.stop_phones(self.names, kill_rate=0.0)

    def count_bytes(self, names: list[str]) -> int:
        return sum(count_bytes_sent(self.swarm.hosts[name].host.counters) for name in names)

    def run_slot(self) -> None:
        swarm = self.swarm
        names = swarm.rng.sample(self.names, AWAKE_COUNT)
        for name in names:
            swarm.devices[name].start() if name in swarm.devices else swarm.add_peer(name, weight=1.0)
        swarm.run_rounds(CATCH_UP_ROUNDS)
        self.samples["earlier_updates_not_final"].append(fmean(count_open_updates(swarm.devices[n]) for n in names))
        for name in names:
            swarm.submit_update(name, as_step=self.uses_steps)
        swarm.run_rounds(UPDATE_ROUNDS)
        previous_bytes = self.count_bytes(names)
        swarm.run_rounds(IDLE_ROUNDS)
        self.samples["idle_bytes"].append((self.count_bytes(names) - previous_bytes) / len(names) / IDLE_ROUNDS)
        self.measure_device(swarm.devices[names[0]])
        # Their jobs end while this update is on its way.
        for name in names[:2]:
            swarm.submit_update(name, as_step=self.uses_steps)
        swarm.run_rounds(swarm.rng.random())
        self.stop_phones(names, kill_rate=KILL_RATE)
        for name in names:
            if swarm.rng.random() < self.uninstall_rate:
                self.destroyed_ids.add(swarm.devices[name].state.replica.peer_id)
                swarm.destroy_disk(name)
        swarm.run_rounds(SLOT_ROUNDS - CATCH_UP_ROUNDS - UPDATE_ROUNDS - IDLE_ROUNDS)

    def stop_phones(self, names: list[str], *, kill_rate: float) -> None:
        for device in map(self.swarm.devices.__getitem__, names):
            if self.swarm.rng.random() < kill_rate:
                device.stop()
            else:
                device.hand_over(2 * self.swarm.period_s, is_permanent=False)
            self.swarm.run_rounds(0.3)
        self.swarm.run_rounds(2)
        for device in self.swarm.list_running():
            device.close()

    def measure_device(self, device: Device) -> None:
        replica = device.state.replica
        accounts, bounds = list(replica.accounts[0].by_id.values()), replica.stripes[0].bounds
        abandoned = [each for each in accounts if each.head.owner_id in self.destroyed_ids]
        manifests = [each.final.manifest for each in accounts] + [replica.progress[0].manifest]
        branch_bytes = sum(each.values.nbytes for each in replica.progress[0].branches.values())
        coded_bytes = sum(len(data) for each in accounts for data in each.encode_payloads(bounds))
        table_bytes = len(replica.joins.data) + sum(len(each.data) for each in manifests)
        table_bytes += 8 * sum(len(each.absorbed_ids) for each in accounts)
        values = {
            "joins": len(replica.joins),
            "accounts": len(accounts) - len(abandoned),
            "abandoned_accounts": len(abandoned),
            "tentative_sums": sum(len(each.tentative) for each in accounts),
            "table_bytes": table_bytes,
            "mass_bytes": branch_bytes + sum(mass.nbytes for each in accounts for mass in each.list_masses()),
            "snapshot_bytes": sum(map(len, SHARE_FORMAT.snapshot_serializer.encode(device.state))),
            "download_bytes": branch_bytes + coded_bytes + table_bytes,
        }
        for key, value in values.items():
            self.samples[key].append(value)


def count_open_updates(device: Device) -> int:
    receipts = map(device.get_receipt, device.history.receipts)
    return sum(each is not None and each.scale > 0 and not each.is_final for each in receipts)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--slots", type=int, default=1000)
    parser.add_argument("--steps", action="store_true", help="Save training steps instead of plain updates.")
    parser.add_argument("--uninstall-rate", type=float, default=0.02, help="The chance of an uninstall after a job.")
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    logging.disable(logging.WARNING)
    fleet = Fleet(arguments.seed, uses_steps=arguments.steps, uninstall_rate=arguments.uninstall_rate)
    for count in range(1, arguments.slots + 1):
        fleet.run_slot()
        if count % WINDOW_SLOT_COUNT == 0:
            means = {key: round(fmean(each[-WINDOW_SLOT_COUNT:]), 2) for key, each in fleet.samples.items()}
            print(json.dumps({"slots": count, **means}), flush=True)


if __name__ == "__main__":
    main()
