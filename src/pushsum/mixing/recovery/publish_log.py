"""An owner's unconfirmed publishes. If it is lost, a member that has missed some gets them from another member."""

from collections.abc import Iterable
from dataclasses import dataclass, field

from pushsum.ledger.shares import Publish
from pushsum.mixing.recovery.flow_log import FlowLog
from pushsum.wire.messages.recovery import MissedPublish, MissedPublishRequest


@dataclass(slots=True)
class PublishLog:
    # By ascending share number.
    publishes: dict[int, MissedPublish] = field(default_factory=dict)
    # By stripe index, of this peer's estimate at the end of the last configuration in which the owner had that stripe.
    digests: dict[int, int] = field(default_factory=dict)

    def add_publish(self, number: int, publish: Publish) -> None:
        self.publishes[number] = MissedPublish(publish.stripe_index, publish.base_digest, publish.data)

    def discard_confirmed(self, log: FlowLog) -> None:
        """Drop the publishes of the confirmed checkpoint of `log`."""
        last_number = log.find_committed_number(log.confirmed_sequence)
        self.publishes = {number: each for number, each in self.publishes.items() if number > last_number}

    def list_missed(self, log: FlowLog, request: MissedPublishRequest) -> tuple[MissedPublish, ...]:
        """Return the publishes that lead from `request.digests` to the checkpoint of `request`."""
        last_number, chains = log.find_committed_number(request.checkpoint_sequence), dict[int, list[MissedPublish]]()
        for publish in (each for number, each in self.publishes.items() if number <= last_number):
            if publish.base_digest == request.digests.get(publish.stripe_index):
                chains[publish.stripe_index] = []
            if publish.stripe_index in chains:
                chains[publish.stripe_index].append(publish)
        return tuple(each for chain in chains.values() for each in chain)

    def take_missed(self, publishes: Iterable[MissedPublish]) -> list[MissedPublish]:
        """Return those of `publishes` that this peer has not credited, and clear `digests` so that none is repeated."""
        self.digests.clear()
        credited = {(each.stripe_index, each.base_digest) for each in self.publishes.values()}
        return [each for each in publishes if (each.stripe_index, each.base_digest) not in credited]
