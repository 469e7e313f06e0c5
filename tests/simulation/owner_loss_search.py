"""Removes one peer of a training swarm at a random moment, and checks every update of the other peers.

The oracle's target omits the mass on a lost disk, so this search compares the estimates with the receipts instead.
"""

import logging
import random
import sys

import numpy as np

from pushsum.testing.simulator.history import PromiseViolationError
from pushsum.testing.simulator.swarm_checks import complete_handover, wait_for_convergence
from tests.protocol.support import add_peer, create_swarm, list_owners, submit_update

FAULTS = ("uninstall", "restore", "kill", "partition")
_TRAINING_ROUND_COUNT = 5
_UPDATE_SIZE = 100.0


def run_seed(seed, *, has_second_fault=False):
    """Return a description of the run if an update of another peer has a wrong coefficient, and otherwise None.

    With `has_second_fault`, another peer departs before a killed or partitioned one returns.
    """
    rng = random.Random(seed)
    peer_count, group_size = rng.choice([(3, 48), (5, 48), (9, 48), (6, 3), (8, 5), (12, 5), (14, 8)])
    names, fault = [f"p{index}" for index in range(peer_count)], FAULTS[seed % len(FAULTS)]
    options = {
        "group_size": group_size,
        "stripe_count": rng.choice((1, 2, 4)),
        "upload_mode": rng.choice(("masked", "plain")),
        "round_period_s": rng.choice((10.0, 10.0, 0.5)),
        "min_aggregation_count": 3,
    }
    swarm = create_swarm(names[:2], size=peer_count * _TRAINING_ROUND_COUNT, seed=seed, **options)
    nat_kind = rng.choice(("none", "home"))
    for name in names[2:]:
        add_peer(swarm, name, nat_kind=rng.choice(("none", nat_kind)))
    wait_for_convergence(swarm)
    swarm.run_rounds(40 / options["round_period_s"] ** 0.5 / 3)
    victim = rng.choice(list_owners(swarm))
    backup = swarm.take_backup(victim)
    events = [(index + rng.random(), name) for index in range(_TRAINING_ROUND_COUNT) for name in names]
    events = [each for each in events if each[1] != victim] + [(1 + 3 * rng.random(), victim)]
    elapsed_rounds = 0.0
    for index, (at_round, name) in enumerate(sorted(events)):
        swarm.run_rounds(at_round - elapsed_rounds)
        elapsed_rounds = at_round
        if name != victim:
            submit_update(swarm, name, _UPDATE_SIZE * (np.arange(peer_count * _TRAINING_ROUND_COUNT) == index))
            continue
        fault_index, member_count = index, swarm.devices[victim].get_status().group_size
        if fault == "uninstall":
            swarm.destroy_disk(victim)
        elif fault == "restore":
            swarm.restore_backup(backup, victim).start()
        elif fault == "kill":
            swarm.devices[victim].stop()
        else:
            swarm.network.set_partition([victim])
    indexes = [index for index in range(len(events)) if index != fault_index]
    survivors = [name for name in names if name != victim]

    def check_coefficients(stage, min_coefficient, max_coefficient):
        for _ in range(12):
            swarm.run_rounds(5)
            changes = np.array([swarm.devices[name].get_estimate().tensors["w"][indexes] - 1 for name in survivors])
            low, high = peer_count * changes.min() / _UPDATE_SIZE, peer_count * changes.max() / _UPDATE_SIZE
            if low > min_coefficient - 0.02 and high < max_coefficient + 0.02:
                return None
        return f"seed {seed}: {fault} of {victim} among {peer_count}, {options}: {low:.2f} to {high:.2f} {stage}"

    # The victim's weight departs with none of an update, or at most with its part of its group's sum.
    max_coefficient = peer_count / (peer_count - 1)
    failure = check_coefficients("while it is absent", (1 - 1 / member_count) * max_coefficient, max_coefficient)
    if failure is None and fault in ("kill", "partition"):
        limits = 1, 1
        if has_second_fault:
            # Until the recovery has finished, an uninstalled member takes its part of the sums with it.
            swarm.run_rounds(40)
            departed, method = (
                survivors.pop(rng.randrange(len(survivors))),
                rng.choice(("uninstall", "suspend", "leave")),
            )
            if method == "uninstall":
                swarm.destroy_disk(departed)
                # Its weight departs with the coefficient that the updates had without the victim.
                # L61: as an owner, it also takes the victim's undelivered part of its own sums.
                limits = (1 - 1 / (peer_count - 1)) * (1 - 1 / member_count) * max_coefficient, max_coefficient
            else:
                complete_handover(swarm, departed, is_permanent=method == "leave")
        swarm.devices[victim].start() if fault == "kill" else swarm.network.heal()
        failure = check_coefficients("after its return", *limits)
    return failure


if __name__ == "__main__":
    logging.disable()
    first_seed, seed_count = map(int, sys.argv[1:])
    for seed in range(first_seed, first_seed + seed_count):
        try:
            print(run_seed(seed, has_second_fault=seed % 8 > 3) or f"seed {seed} passed", flush=True)
        except PromiseViolationError as violation:
            print(f"seed {seed}: {violation}", flush=True)
