"""A simulated host that runs `pushsum seed`."""

import random
from collections.abc import Callable
from typing import TypeVar

from pushsum.fleet.signed_settings import SignedSettings
from pushsum.overlay.effects import Effects
from pushsum.overlay.overlay import OverlayConfig
from pushsum.seed.core import SeedCore
from pushsum.testing.simulator.documents import SimulatedDocuments
from pushsum.testing.simulator.node import Node, NodeConfig, World
from pushsum.wire.messages import Message
from pushsum.wire.messages.connection import Stage

T = TypeVar("T")


class SeedDevice:
    def __init__(self, world: World, config: NodeConfig) -> None:
        self.config = config
        self.documents = SimulatedDocuments()
        self.node: Node[SeedCore] | None = None
        self._world = world
        self._stage = Stage.NEW

    def start(self) -> None:
        self.node = Node(self._world, self.config, self, self._create_core)
        self.node.run_batch()

    def stop(self, *, is_power_lost: bool = False, destroys_disk: bool = False) -> None:
        if self.node is not None:
            self.node.stop(is_power_lost=is_power_lost)
        self.node = None
        if destroys_disk:
            self.documents, self._stage = SimulatedDocuments(), Stage.NEW

    def run_guarded(self, action: Callable[[], T]) -> T:
        return action()

    def observe_send(self, message: Message) -> None:
        """No crash is injected between two messages."""

    def save(self, effects: Effects[Stage], state: None) -> None:
        self._stage = max([self._stage, *effects.records])

    def _create_core(self, rng: random.Random, now: float) -> SeedCore:
        config = OverlayConfig(self.config.address, self.config.seeds)
        settings = SignedSettings(0, self._world.settings)
        return SeedCore("simulation", settings, config, stage=self._stage, rng=rng, now=now)
