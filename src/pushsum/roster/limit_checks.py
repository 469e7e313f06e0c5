"""Checks what a connected peer contributes against the limits in its certificate. Each check raises ProtocolError.

Only a direct connection authenticates an author, so what a peer forwards under other ids was checked by its first
receiver. That includes the entries of a leaver, which its successor uploads.
"""

from pushsum.accounts.joins import JoinMap
from pushsum.accounts.manifest import Manifest
from pushsum.accounts.sums import Lane
from pushsum.base.weights import UNITS_PER_WEIGHT
from pushsum.errors import ProtocolError
from pushsum.overlay.connection import Connection
from pushsum.wire.messages.offers import EntryOffer


def check_weight(sender: Connection, weight_units: int, *, has_plain_update: bool = False) -> None:
    if violation := sender.remote_limits.find_violation(weight_units, has_plain_update=has_plain_update):
        raise ProtocolError(f"the certificate of device {sender.remote_name!r} {violation}")


def check_joins(sender: Connection, joins: JoinMap) -> None:
    if (join := joins.find_by_peer_id(sender.contact.peer_id)) is not None:
        check_weight(sender, max(join.weight_units, round(join.step_weight * UNITS_PER_WEIGHT)))


def check_offer(sender: Connection, offer: EntryOffer) -> None:
    if offer.author.peer_id == sender.contact.peer_id:
        next_weight = offer.announcement.next_weight if offer.announcement else 0.0
        step_units = round(max(offer.step_weight, next_weight) * UNITS_PER_WEIGHT)
        check_upload(sender, offer.kind.lane, offer.manifest, step_units, has_update=offer.has_update)


def check_upload(sender: Connection, lane: Lane, manifest: Manifest, weight_units: int, *, has_update: bool) -> None:
    """No peer takes over another's steps, so those count as the sender's whatever `manifest` says."""
    if lane is Lane.STEP or (lane is not Lane.METRIC and manifest.list_author_ids() == [sender.contact.peer_id]):
        check_weight(sender, weight_units, has_plain_update=has_update and lane is Lane.UPDATE)
