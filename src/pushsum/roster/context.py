"""What all components of the averaging protocol share."""

import logging
import random
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass

from pushsum.accounts.records import ReplicaRecord
from pushsum.accounts.state import ReplicaState
from pushsum.base.arrays import Bounds
from pushsum.base.contacts import Contact
from pushsum.compression.projection import get_projector
from pushsum.errors import ProtocolError
from pushsum.overlay.clock import Clock
from pushsum.overlay.connections import Connections
from pushsum.rpc.calls import Calls
from pushsum.settings import SwarmSettings
from pushsum.wire.messages.collections import Collection
from pushsum.wire.messages.shares import CallBody

_logger = logging.getLogger(__name__)


@dataclass(frozen=True, slots=True)
class Context:
    """A component's only access to the disk (`write`), time (`clock`) and the network (`connections`, `calls`)."""

    state: ReplicaState
    settings: SwarmSettings
    # Applies and logs a record. If the flag is true, the record is durable before any message of this batch is sent.
    write: Callable[[ReplicaRecord, bool], None]
    clock: Clock
    connections: Connections
    calls: Calls[CallBody]
    counters: Counter[str]
    rng: random.Random
    incarnation: int
    started_at: float

    @property
    def uptime_s(self) -> float:
        return self.clock.now - self.started_at

    @property
    def has_masked_batches(self) -> bool:
        return self.settings.upload_mode == "masked" and self.settings.mixing != "pairs"

    @property
    def contact(self) -> Contact:
        """This peer. Its address may be a wildcard, so a receiver passes it through `resolve_contact`."""
        addresses = self.connections.addresses
        return Contact(self.state.peer_id, self.incarnation, addresses.public, addresses.rendezvous)

    def get_bounds(self, collection: Collection) -> Bounds:
        """Return the segments of the masses in `collection`."""
        if collection.metric_layout is not None:
            return 0, collection.metric_layout.digit_count
        stripe, projection = self.state.stripes[collection.stripe_index], collection.kind.projection
        return stripe.bounds if projection is None else get_projector(self.state.schema, stripe, projection).bounds

    def save_record(self, record: ReplicaRecord) -> None:
        """Apply `record`, and sync it before any message of this batch is sent."""
        self.write(record, True)

    def resolve_contact(self, contact: Contact, sender_id: int) -> Contact:
        """Return `contact`, which the peer `sender_id` has named, with the address that is valid from this peer."""
        sender = self.connections.get_by_peer_id(sender_id)
        return contact if sender is None else self.connections.resolve_contact(contact, sender)

    def refuse_peer(self, contact: Contact, error: ProtocolError) -> None:
        """Close the connection to `contact`, which has sent the invalid data that `error` describes."""
        self.counters["shares_refused"] += 1
        if (connection := self.connections.get_by_peer_id(contact.peer_id)) is not None:
            self.connections.refuse(connection, error)
        else:
            _logger.warning("Refused data from peer %x: %s", contact.peer_id, error)
