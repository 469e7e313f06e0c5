"""The messages that find a route to a peer behind NAT: dial-backs, punches and relays."""

from dataclasses import dataclass
from typing import Annotated

from pushsum.base import tuning
from pushsum.base.constraints import MaxLength, Range, check_range
from pushsum.base.contacts import Contact
from pushsum.wire.messages.base import Load

# The peers that one search for a chain of relays can visit.
MAX_CHAIN_VISIT_COUNT = 16
IntroductionToken = Annotated[int, Range(0, 2**63 - 1)]


@dataclass(frozen=True, slots=True)
class DialBackRequest:
    port: Annotated[int, Range(1, 65535)]


@dataclass(frozen=True, slots=True)
class RouteRequest:
    peer_id: int


@dataclass(frozen=True, slots=True)
class RouteReply:
    peer_id: int
    can_introduce: bool
    can_relay: bool
    load: Load
    relay_count: Annotated[int, Range(0, tuning.MAX_RELAY_COUNT)] = 0


@dataclass(frozen=True, slots=True)
class RelayChain:
    """The state of a depth-first search for a path to `target`, which may visit `remaining_count` more peers."""

    target: Contact
    remaining_count: int
    # The initiator, as the first relay knows it.
    origin: Contact | None = None
    # The peer ids from the initiator's to the one before the receiver's.
    path: tuple[int, ...] = ()
    visited_ids: tuple[int, ...] = ()
    # Where the first relay has observed the punch port of `origin`.
    origin_addresses: Annotated[tuple[str, ...], MaxLength(2)] = ()

    def check_invariants(self) -> None:
        check_range("the length of path", len(self.path), 0, len(self.visited_ids))
        check_range("remaining_count", self.remaining_count, 0, MAX_CHAIN_VISIT_COUNT - len(self.visited_ids))


@dataclass(frozen=True, slots=True)
class IntroductionRequest:
    peer_id: int
    token: IntroductionToken
    is_relayed: bool
    chain: RelayChain | None = None


@dataclass(frozen=True, slots=True)
class Introduction:
    contact: Contact
    token: IntroductionToken
    is_relayed: bool
    is_initiator: bool
    # Where the other end's punch port has been observed, and where it is on a network that the two share.
    punch_addresses: Annotated[tuple[str, ...], MaxLength(2)]
    lan_address: str | None
    # For a relay of a chain, the peer ids from the initiator's to the one to which it passes this on.
    return_path: Annotated[tuple[int, ...], MaxLength(MAX_CHAIN_VISIT_COUNT - 1)] = ()
    # `Addresses.is_symmetric` of the other end.
    is_symmetric: bool = False
