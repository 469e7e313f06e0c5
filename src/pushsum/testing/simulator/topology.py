"""Networks whose reachability is not transitive: some hosts have no route to each other, but a common neighbor."""

import itertools
import random
from collections.abc import Collection

from pushsum.testing.simulator.network import DUAL_STACK, Network


def assign_address_families(network: Network, rng: random.Random, dual_stack_names: Collection[str]) -> None:
    """Give each host outside `dual_stack_names` only IPv4 or only IPv6."""
    for name, host in network.hosts.items():
        host.ip_versions = DUAL_STACK if name in dual_stack_names else frozenset([rng.choice((4, 6))])


def block_random_pairs(network: Network, rng: random.Random, fraction: float, relay_names: Collection[str]) -> None:
    """Block up to `fraction` of all pairs of hosts, such that each pair keeps a route or a relay in `relay_names`."""
    relays = [network.hosts[name] for name in relay_names]
    pairs = list(itertools.combinations(network.hosts.values(), 2))
    for first, second in rng.sample(pairs, round(fraction * len(pairs))):
        network.set_pair_blocked(first.name, second.name)
        is_connected = all(
            network.has_route(end, other)
            or any(network.has_route(end, relay) and network.has_route(relay, other) for relay in relays)
            for end in (first, second)
            for other in network.hosts.values()
        )
        if not is_connected:
            network.set_pair_blocked(first.name, second.name, False)
