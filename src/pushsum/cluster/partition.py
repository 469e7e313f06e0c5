"""Certificate names of a cluster's peers, and which of them a partition separates."""

from dataclasses import dataclass


def format_peer_name(index: int) -> str:
    return f"peer-{index}"


@dataclass(frozen=True, slots=True)
class BlockedPeers:
    """The names across a partition from `own_name`.

    It is a predicate rather than a set, so it also covers peers that start later or run on another machine.
    """

    own_name: str
    isolated_names: frozenset[str]

    def __contains__(self, name: object) -> bool:
        return (name in self.isolated_names) != (self.own_name in self.isolated_names)
