"""What the two ends of a connection agree on: the protocol version in the preamble, and the features in the Hello.

docs/wire-format.md#compatibility says which change needs a feature, and which a new version.
"""

from pushsum.errors import ProtocolError

PROTOCOL_VERSION = 5
# A feature is a part of the protocol that a connection uses only if both ends have it. Each has one bit of these masks,
# which is never reused. This version has none yet.
SUPPORTED_FEATURES = 0
# Add a feature here to delete the code for peers that lack it. Only those peers become incompatible.
REQUIRED_FEATURES = 0


class IncompatibleProtocolError(ProtocolError):
    """The remote peer, which uses `remote_version`, is a member of the swarm but has no protocol in common."""

    def __init__(self, remote_version: int, reason: str) -> None:
        super().__init__(reason)
        self.remote_version = remote_version


def check_version(remote_version: int, own_version: int) -> None:
    """Raise IncompatibleProtocolError unless `remote_version` is `own_version`."""
    if remote_version != own_version:
        reason = f"the remote peer uses protocol version {remote_version}, this peer uses {own_version}"
        raise IncompatibleProtocolError(remote_version, reason)


def get_inventory_tag(version: int) -> int | None:
    """Return the tag of `DocumentInventory` in `version`, or None if it is unknown. `DocumentDelivery` has the next.

    Every later version must keep both messages and their tags, since revocation lists cross versions in them.
    """
    return 15 if version >= 4 else 54 if version == 3 else None


def negotiate_features(remote_features: int, remote_required_features: int) -> int:
    """Return the features of both ends, or raise IncompatibleProtocolError if one lacks what the other requires."""
    common_features = remote_features & SUPPORTED_FEATURES
    for required_features, requirer, other in (
        (remote_required_features, "the remote peer", "this peer"),
        (REQUIRED_FEATURES, "this peer", "the remote peer"),
    ):
        if missing_features := required_features & ~common_features:
            reason = f"{requirer} requires the protocol features {missing_features:#x}, which {other} lacks"
            raise IncompatibleProtocolError(PROTOCOL_VERSION, reason)
    return common_features
