"""How to reach other peers, and what a peer saves of that."""

from dataclasses import dataclass


@dataclass(frozen=True, slots=True)
class Contact:
    """One run of a peer. `address` is None if it cannot be dialed; it then stays connected to `rendezvous`."""

    peer_id: int
    incarnation: int
    address: str | None
    rendezvous: str | None = None


@dataclass(frozen=True, slots=True)
class SavedContacts:
    view: tuple[Contact, ...] = ()
    # Addresses that have stopped answering.
    lost: tuple[str, ...] = ()
    rendezvous: str | None = None


def format_peer_id(peer_id: int) -> str:
    return f"{peer_id:016x}"


@dataclass(frozen=True, slots=True)
class ContactReport:
    peer_id: str
    address: str | None
    silence_s: float
    has_left: bool = False
    is_connected: bool = False
