"""What the overlay needs from the core that runs on it."""

from typing import Protocol

from pushsum.base.contacts import Contact, SavedContacts
from pushsum.tensors.schema import TensorSchema
from pushsum.wire.messages.connection import Stage


class LocalPeer(Protocol):
    @property
    def swarm_id(self) -> str: ...

    @property
    def schema(self) -> TensorSchema: ...

    @property
    def generation_number(self) -> int: ...

    @property
    def peer_id(self) -> int: ...

    @property
    def incarnation(self) -> int:
        """A random number for this run of the peer."""

    @property
    def stage(self) -> Stage: ...

    @property
    def member_count(self) -> int: ...

    @property
    def saved_contacts(self) -> SavedContacts: ...

    def save_contacts(self, contacts: SavedContacts) -> None: ...

    def has_peer_left(self, peer_id: int) -> bool: ...

    def get_last_address(self, peer_id: int) -> str | None:
        """Return the address that `peer_id` had when it was last connected, if that is known."""

    def list_partners(self) -> list[Contact]:
        """Return the peers with which this one works regularly. They are its preferred relays."""
