"""Search one scenario with other bounds than the tests use.

Example: python -m tests.model.search regroup --rules min_weight --budget uploads=3 configurations=2
"""

import argparse
import sys
import time
from dataclasses import replace

from tests.model.checker import check_model
from tests.model.mixing_invariants import Invariants
from tests.model.mixing_model import MixingModel
from tests.model.mixing_state import Variant
from tests.model.scenarios import RULE_SETS, SCENARIOS


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", choices=SCENARIOS)
    parser.add_argument("--rules", choices=RULE_SETS, default="baseline")
    parser.add_argument("--variants", nargs="+", choices=Variant.__members__, default=[], help="added to --rules")
    parser.add_argument("--budget", nargs="+", metavar="FIELD=COUNT", default=[])
    parser.add_argument("--weights", nargs="+", type=int, help="one for each peer of the scenario")
    parser.add_argument("--always-current", action="store_true", help="count unmerged groups as current too")
    parser.add_argument("--measure", action="store_true", help="continue after a violation of Same model")
    return parser.parse_args()


def main():
    arguments = parse_arguments()
    scenario = SCENARIOS[arguments.scenario]
    counts = {field: int(count) for field, count in (each.split("=") for each in arguments.budget)}
    weights = tuple(arguments.weights or scenario.weights)
    scenario = replace(scenario, budget=scenario.budget._replace(**counts), weights=weights)
    model = MixingModel(scenario, [*RULE_SETS[arguments.rules], *(Variant[name] for name in arguments.variants)])
    invariants = Invariants(model, arguments.always_current)
    checks = [invariants.record_estimates, *invariants.accounting_checks]
    started_at = time.monotonic()
    result = check_model(model, checks if arguments.measure else [*checks, invariants.check_same_model])
    minimum, maximum = map(float, invariants.get_estimate_range())
    duration_s = time.monotonic() - started_at
    print(f"{result.state_count} states in {duration_s:.0f} s, current estimates from {minimum:.2f} to {maximum:.2f}")
    if result.counterexample is not None:
        sys.exit(str(result.counterexample))


if __name__ == "__main__":
    main()
