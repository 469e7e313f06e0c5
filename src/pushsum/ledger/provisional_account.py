"""Which absent weight a peer's provisional mass is for. The account moves with that mass in a handover."""

from dataclasses import dataclass, field
from typing import Annotated

from pushsum.base.constraints import MaxLength, Range
from pushsum.ledger.weights import MAX_UNITS, PeerUnits

MAX_PEER_COUNT = 256
WeightsByPeerId = Annotated[dict[int, PeerUnits], MaxLength(MAX_PEER_COUNT)]
_GroupUnits = Annotated[int, Range(-MAX_UNITS, MAX_UNITS)]


@dataclass(frozen=True, slots=True)
class WeightBalance:
    """The weight that a group holds, and the weight that it lacks."""

    present_weight: _GroupUnits
    missing_weight: _GroupUnits


@dataclass(frozen=True, slots=True)
class ProvisionalAccount:
    # The balance up to which mass has been released. None in pairs, and until the peer has a group.
    balance: WeightBalance | None = None
    # The joined weights of the members that have suspended or left meanwhile, which stay part of the missing weight.
    withdrawn_weights: WeightsByPeerId = field(default_factory=dict)
    # The joined weights of the peers that have absorbed inherited mass.
    inherited_weights: WeightsByPeerId = field(default_factory=dict)
    # Whether inherited mass is from a trainer's peer, and how far other weight had trained by its handover.
    has_training: bool = False
    concurrent_distance: Annotated[float, Range(0, 1e100)] = 0.0
    # Whether the peer has stopped counting with provisional weight, and only keeps the mass.
    is_expired: bool = False

    @property
    def absent_weights(self) -> dict[int, int]:
        """The joined weights of all peers that are known to have handed over. Some may have resumed since."""
        return self.inherited_weights | self.withdrawn_weights

    def merge(self, inherited: "ProvisionalAccount") -> "ProvisionalAccount":
        is_unused = self.balance is None
        return ProvisionalAccount(
            self.balance or inherited.balance,
            merge_weights(self.withdrawn_weights, inherited.withdrawn_weights),
            merge_weights(self.inherited_weights, inherited.inherited_weights),
            self.has_training or inherited.has_training,
            max(self.concurrent_distance, inherited.concurrent_distance),
            inherited.is_expired and (is_unused or self.is_expired),
        )


def merge_weights(first: dict[int, int], second: dict[int, int]) -> dict[int, int]:
    """Return the `MAX_PEER_COUNT` heaviest entries of `first` and `second`."""
    return dict(sorted((first | second).items(), key=lambda entry: (entry[1], entry[0]))[-MAX_PEER_COUNT:])
