"""What the components of one mixer share."""

from dataclasses import dataclass

from pushsum.mixing.budget import ByteBudget
from pushsum.mixing.group_view import GroupView
from pushsum.mixing.precision import Precision
from pushsum.overlay.context import Component, PeerContext
from pushsum.settings import SwarmSettings
from pushsum.transfer.transfers import Transfers


@dataclass(frozen=True, slots=True)
class MixingContext:
    peer: PeerContext
    transfers: Transfers
    settings: SwarmSettings
    group: GroupView
    precision: Precision
    budget: ByteBudget


class MixingComponent(Component):
    """Binds the fields of a `MixingContext` to attributes, which a subclass never reassigns."""

    def __init__(self, context: MixingContext) -> None:
        super().__init__(context.peer)
        self._transfers = context.transfers
        self._settings = context.settings
        self._group = context.group
        self._precision = context.precision
        self._budget = context.budget
