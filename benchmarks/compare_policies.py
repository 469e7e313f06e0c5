"""Simulate the convergence targets, and each mixing mechanism switched off by itself. Prints one JSON line a case.

    python benchmarks/compare_policies.py --jobs 8 [--match leaves] [--shard 0 4]

A case names ConvergenceConfig fields, SwarmSettings fields, and `module.CONSTANT` overrides in pushsum.protocol.
"""

import argparse
import importlib
import json
import math
import multiprocessing
from dataclasses import fields

from pushsum.settings import SwarmSettings
from pushsum.simulation.convergence import ConvergenceConfig, simulate_convergence

PAIRS = {"peer_count": 1000, "parameter_count": 1024}
SLOW = PAIRS | {"slow_fraction": 0.1}
GROUPS = {"peer_count": 300, "parameter_count": 65_536, "mixing": "groups", "warmup_rounds": 12, "max_rounds": 60}
ANY_RECEIVER = {"policy._MAX_RECEIVER_WEIGHT_RATIO": math.inf, "pairs._MAX_CANDIDATE_COUNT": 1}
NO_PULLS = {"pairs._PULL_AGE_ROUNDS": math.inf, "pairs._LIGHT_WEIGHT_RATIO": 0}
NO_LEAVES = {"pace._SLOW_FACTOR": math.inf}
CASES = {
    **{f"pairs, seed {seed}": PAIRS | {"seed": seed} for seed in range(3)},
    **{f"leaves, seed {seed}": SLOW | {"seed": seed} for seed in range(3)},
    "target: 30% slow": PAIRS | {"slow_fraction": 0.3},
    "target: half dial-only": SLOW | {"dial_only_fraction": 0.5},
    "target: one seed": SLOW | {"seeds_per_peer": 0},
    "target: churn 10% an hour": SLOW | {"churn_per_hour": 0.1, "churn_rounds": 60},
    "target: churn 100% an hour": SLOW | {"churn_per_hour": 1.0, "churn_rounds": 60},
    **{
        f"target: {workload}": SLOW | {"workload": workload}
        for workload in ("wide-weights", "small-average", "mixed-scales", "zipf-sparse", "heavy-tails")
    },
    "pairs, any receiver": PAIRS | ANY_RECEIVER,
    "pairs, no pulls": PAIRS | NO_PULLS,
    "pairs, float32": PAIRS | {"share_encoding": "float32"},
    "pairs, step 0.75": PAIRS | {"policy._STEP_RATIO": 0.75},
    "pairs, step 1": PAIRS | {"policy._STEP_RATIO": 1.0},
    "leaves off": SLOW | NO_LEAVES,
    "leaves off, textbook": SLOW | NO_LEAVES | NO_PULLS | ANY_RECEIVER,
    "leaves, no refresh": SLOW | {"pairs._REFRESH_PACE_FRACTION": 1e6},
    "leaves, weight 0.01": SLOW | {"policy._LEAF_WEIGHT_RATIO": 0.01},
    "leaves, step 0.5": SLOW | {"policy._LEAF_PUSH_STEP_RATIO": 0.5, "policy._FINE_STEP_RATIO": 0.5},
    "leaves, float32": SLOW | {"share_encoding": "float32"},
    **{f"groups, seed {seed}": GROUPS | {"seed": seed} for seed in range(2)},
    "groups off": GROUPS | {"mixing": "pairs"},
    "groups, size 16": GROUPS | {"group_size": 16},
    "groups, no weight balancing": GROUPS | {"groups._HEAVY_WEIGHT_RATIO": math.inf},
    "groups, no error diffusion": GROUPS | {"stripes._ERROR_DIFFUSION_DAMPING": 1e9},
    "groups, every member owns": GROUPS | {"matchmaking._MIN_OWNER_WEIGHT_RATIO": 0},
    "groups, small pools kept": GROUPS | {"matchmaking._SMALL_POOL_RATIO": 0},
    "groups, 10% slow": GROUPS | {"slow_fraction": 0.1},
    "groups, half dial-only": GROUPS | {"dial_only_fraction": 0.5},
    "groups, churn 100% an hour": GROUPS | {"churn_per_hour": 1.0},
    "groups, wide weights": GROUPS | {"workload": "wide-weights"},
}


def run_case(name: str) -> dict[str, object]:
    setting_names = {setting.name for setting in fields(SwarmSettings)}
    config, settings = {}, {}
    for key, value in CASES[name].items():
        module_name, _, constant_name = key.rpartition(".")
        if module_name:
            module = importlib.import_module(f"pushsum.protocol.{module_name}")
            if not hasattr(module, constant_name):
                raise AttributeError(f"case {name!r} overrides {key}, which does not exist")
            setattr(module, constant_name, value)
        else:
            (settings if key in setting_names else config)[key] = value
    result = simulate_convergence(ConvergenceConfig(settings=SwarmSettings(**settings), **config))
    return {
        "case": name,
        "rounds": result.rounds,
        "worst_tensor_rounds": result.worst_tensor_rounds,
        "pushes": round(result.pushes_per_peer, 1),
        "mean_mb": round(result.mean_bytes_sent / 1e6, 1),
        "busiest_over_median": round(result.busiest_bytes_sent / result.median_bytes_sent, 2),
        "dials_per_round": round(result.dials_per_peer_round, 1),
        "syncs_per_round": round(result.syncs_per_peer_round, 1),
        "dead_dial_fraction": round(result.dead_dial_fraction, 4),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--jobs", type=int, default=None)
    parser.add_argument("--match", default="", help="run only the cases whose name contains this text")
    parser.add_argument("--shard", type=int, nargs=2, default=(0, 1), metavar=("INDEX", "COUNT"))
    arguments = parser.parse_args()
    shard_index, shard_count = arguments.shard
    names = [name for name in CASES if arguments.match in name][shard_index::shard_count]
    # Each case needs a fresh process, because it overrides module constants.
    with multiprocessing.Pool(arguments.jobs, maxtasksperchild=1) as pool:
        for result in pool.imap_unordered(run_case, names):
            print(json.dumps(result), flush=True)


if __name__ == "__main__":
    main()
