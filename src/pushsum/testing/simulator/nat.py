"""Simulated hole punching and relaying, on top of the network's connections."""

import itertools
import random

from pushsum.overlay.effects import Punch, Relay, Tunnel
from pushsum.testing.simulator.network import PUNCH_PORT, Network, Socket


class NatTraversal:
    """Pairs the two ends of each punch or tunnel by their token."""

    def __init__(self, network: Network) -> None:
        self.punch_failure_fraction = 0.0
        self._network = network
        self._first_ends: dict[int, tuple[Socket, Punch | Tunnel]] = {}
        # By token, from the target's neighbor to the initiator's, which is the order in which they open.
        self._relays: dict[int, list[Socket]] = {}

    def open(self, socket: Socket, opening: Punch | Tunnel | Relay, own_sockets: dict[int, Socket]) -> None:
        if isinstance(opening, Relay):
            relays = self._relays.setdefault(opening.token, [])
            # A duplicated request opens the same relay again.
            relays[:] = itertools.takewhile(lambda each: each.host is not socket.host, relays)
            for previous in relays[-1:]:
                previous.dependents.append(socket)
                socket.dependents.append(previous)
            relays.append(socket)
            self._attach(
                socket, [own_sockets.get(opening.first_connection_id), own_sockets.get(opening.second_connection_id)]
            )
            return
        if isinstance(opening, Tunnel):
            via = own_sockets.get(opening.via_connection_id)
            relays = self._relays.get(opening.token, [])
            relay = next((each for each in relays if via is not None and each.host is via.remote_host), None)
            self._attach(socket, [via, relay])
            if relay is not None:
                socket.relays = [relay]
                socket.dependents.append(relay)
        other, other_opening = self._first_ends.setdefault(opening.token, (socket, opening))
        is_punched = (
            _is_aimed_at(opening, other) and _is_aimed_at(other_opening, socket) and self._can_punch(socket, other)
        )
        if other.host is not socket.host and (socket.relays or is_punched):
            if isinstance(opening, Tunnel):
                client, server = (socket, other) if opening.is_client else (other, socket)
                client.relays, server.relays = relays[::-1], list(relays)
            del self._first_ends[opening.token]
            self._network.pair(socket, other)

    def _attach(self, socket: Socket, carriers: list[Socket | None]) -> None:
        for carrier in carriers:
            if carrier is None or carrier.process is None:
                self._network.cut(socket)
            else:
                carrier.dependents.append(socket)
                socket.carriers.append(carrier)

    def _can_punch(self, first: Socket, second: Socket) -> bool:
        names = sorted((first.host.name, second.host.name))
        is_possible = random.Random(repr(names)).random() >= self.punch_failure_fraction
        return is_possible and "symmetric" not in (first.host.nat_kind, second.host.nat_kind)


def _is_aimed_at(opening: Punch | Tunnel, other: Socket) -> bool:
    return isinstance(opening, Punch) and f"{other.host.external_name}:{PUNCH_PORT}" in opening.addresses
