"""Finds other groups and gossip partners in the shuffles that peers exchange for membership."""

from dataclasses import replace

from pushsum.base import tuning
from pushsum.mixing.context import MixingComponent, MixingContext
from pushsum.mixing.coordinator.formation import Formation
from pushsum.mixing.gate import MixingGate
from pushsum.mixing.heavy_shares import HeavyShares
from pushsum.mixing.owner.gossip import Gossip
from pushsum.overlay.connections import Connection
from pushsum.wire.messages import Shuffle


class GroupDiscovery(MixingComponent):
    def __init__(
        self, context: MixingContext, formation: Formation, gate: MixingGate, heavy_shares: HeavyShares, gossip: Gossip
    ) -> None:
        super().__init__(context)
        self._formation = formation
        self._gate = gate
        self._heavy_shares = heavy_shares
        self._gossip = gossip

    def complete_shuffle(self, shuffle: Shuffle, request: Shuffle | None) -> Shuffle:
        """Return `shuffle` with this group's summary, and the owners of the stripes that `request` names."""
        group = self._group.configuration
        if self._formation.is_withdrawn:
            return shuffle
        may_gossip = self._gate.check_gossip() is None
        indexes = request.owned_stripes if request is not None and may_gossip else ()
        return replace(
            shuffle,
            group=group.summary,
            other_group=self._heavy_shares.sample_group() if request is not None else None,
            owned_stripes=tuple(self._group.owned_stripes) if may_gossip else (),
            owners=tuple((index, self._group.get_owner(index)) for index in indexes),
        )

    def handle_shuffle(self, connection: Connection, shuffle: Shuffle) -> None:
        """Pass the groups and the owners in `shuffle` to the components that look for them."""
        if shuffle.group is not None:
            self._formation.observe_group(connection, shuffle.group, is_direct=True)
            if shuffle.group.weight > 0:
                self._gossip.record_other_group(connection.contact.peer_id)
        for summary in filter(None, (shuffle.other_group, shuffle.group)):
            resolved = replace(summary, coordinator=connection.resolve(summary.coordinator))
            self._heavy_shares.observe_group(resolved, is_direct=summary is shuffle.group)
        may_replace = shuffle.is_reconnect or self._rng.random() < tuning.PARTNER_REPLACEMENT_PROBABILITY
        for index in shuffle.owned_stripes:
            self._gossip.add_partner(index, connection.contact, may_replace=False)
        for index, contact in shuffle.owners:
            self._gossip.add_partner(index, connection.resolve(contact), may_replace=may_replace)
        # No sample finds a group with no public member. Its coordinator declines an offer by naming the owner.
        if (other := shuffle.other_group) is not None and other.coordinator.address is None:
            self._formation.observe_group(connection, other)
            for index in self._group.owned_stripes if may_replace else ():
                self._gossip.add_partner(index, other.coordinator, may_replace=False)
