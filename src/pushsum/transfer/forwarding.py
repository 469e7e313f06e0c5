"""Publishes for a relayed member, which its relay fills in from its own copy.

A relay in the same group gets every publish anyway, so the owner sends it only a hash for each member behind it. That
saves half of the bytes that relaying adds. The acknowledgment takes the tunnel, and a second attempt does too.
"""

from dataclasses import replace

import xxhash

from pushsum.base.arrays import Buffer
from pushsum.ledger.shares import PublishShare
from pushsum.overlay.connections import Connection
from pushsum.overlay.context import Component, PeerContext
from pushsum.wire.messages import Delivery, ForwardedDelivery


class PublishForwarder(Component):
    def __init__(self, context: PeerContext) -> None:
        super().__init__(context)
        # The last publish of each stripe that this peer has received.
        self._publishes: dict[int, Buffer] = {}

    def record_delivery(self, delivery: Delivery) -> None:
        if not self._connections.relay_count:
            self._publishes.clear()
            return
        for share in delivery.shares:
            if isinstance(share, PublishShare):
                self._publishes[share.publish.stripe_index] = share.publish.data

    def find_forwarder(self, connection: Connection) -> Connection | None:
        """Return the relay of `connection`, if it is a member of this peer's group."""
        relay = self._connections.find_carrier(connection)
        is_member = relay and any(each.contact.incarnation == relay.contact.incarnation for each in self._state.counted)
        return relay if is_member else None

    def forward(self, source: Connection, message: ForwardedDelivery) -> None:
        target, shares = self._connections.get_by_peer_id(message.peer_id), []
        for share in message.delivery.shares:
            data = self._publishes.get(share.publish.stripe_index) if isinstance(share, PublishShare) else None
            if (
                data is None
                or not isinstance(share, PublishShare)
                or xxhash.xxh3_128_digest(data) != share.publish.data
            ):
                # The receiver acknowledges what it gets, so the owner learns at once what is missing.
                break
            shares.append(replace(share, publish=replace(share.publish, data=data)))
            self._counters.update(publish_bytes_sent=len(data), payload_bytes_sent=len(data))
        if target is not None:
            delivery = replace(message.delivery, shares=tuple(shares))
            self._connections.send(target, ForwardedDelivery(source.contact.peer_id, delivery, is_complete=True))


def replace_data_by_hash(share: PublishShare) -> PublishShare:
    return replace(share, publish=replace(share.publish, data=xxhash.xxh3_128_digest(share.publish.data)))
