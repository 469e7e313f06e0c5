"""The member's side of a group exchange: upload each stripe to its owner, and await the corrections."""

from dataclasses import dataclass

import numpy as np

from pushsum.protocol.connections import Connection, Connections
from pushsum.protocol.context import Context
from pushsum.protocol.messages import GroupRoster, StripeInvite, StripeRefinementRequest, StripeRequest, StripeUpload
from pushsum.protocol.shares import ShareId
from pushsum.protocol.stripes import Stripe
from pushsum.protocol.transfers import Transfers
from pushsum.tensors import lattice, sketch

_INVITE = "invite"


@dataclass(slots=True)
class _Upload:
    stripe: Stripe
    # Set by the owner's invitation.
    share_id: ShareId | None = None
    rounded: lattice.Lattice | None = None


class StripeMember:
    def __init__(self, context: Context, connections: Connections, transfers: Transfers, roster: GroupRoster) -> None:
        self._context = context
        self._connections = connections
        self._transfers = transfers
        self._roster = roster
        self._unrequested = set(range(len(roster.owner_addresses))) - {roster.stripe_index}
        self._uploads: dict[Connection, _Upload] = {}
        self.returned_count = 0

    @property
    def is_finished(self) -> bool:
        return not self._uploads and not self._unrequested

    def request(self, connection: Connection, stripe_index: int | None) -> None:
        """Ask the owner of a stripe for an invitation, unless that is already done."""
        if stripe_index is None or stripe_index not in self._unrequested or connection in self._uploads:
            return
        self._unrequested.remove(stripe_index)
        roster = self._roster
        self._uploads[connection] = _Upload(Stripe.from_roster(roster, stripe_index, self._context.state.schema.bounds))
        self._connections.ask(connection, StripeRequest(roster.group_id, roster.stripe_index), _INVITE)

    def handle_invite(self, connection: Connection, invite: StripeInvite) -> None:
        upload, context = self._uploads.get(connection), self._context
        if upload is None or not self._connections.fulfil(connection, _INVITE):
            return
        can_mix = context.can_move_mass and not context.is_handing_over and context.state.compute_free_weight() > 0
        if invite.sketch is None or not can_mix or not self._transfers.is_new(connection, invite.number):
            del self._uploads[connection]
            return
        stripe = upload.stripe
        values = stripe.select(context.state.holding.estimate)
        sketch.check_sketch(invite.sketch, stripe.bounds)
        own_sketch = sketch.compute_sketch(values, stripe.bounds, self._roster.epoch)
        distances = sketch.estimate_rms(own_sketch.astype(np.float64) - invite.sketch, stripe.bounds)
        steps = stripe.choose_upload_steps(distances)
        upload.rounded = lattice.quantize(values, stripe.bounds, steps, context.rng.getrandbits(32))
        upload.share_id = (connection.peer.incarnation, invite.number)
        self._transfers.expect(connection, invite.number, is_stripe=True)
        context.counters["values_sent"] += len(values)
        self._send(connection, lattice.encode_points(upload.rounded, stripe.bounds, distances), is_refinement=False)

    def handle_refinement_request(self, connection: Connection, request: StripeRefinementRequest) -> None:
        upload = self._uploads.get(connection)
        if upload is not None and upload.rounded is not None:
            self._context.counters["refinements_sent"] += 1
            data = lattice.encode_refinement(upload.rounded, upload.stripe.bounds, request.content)
            self._send(connection, data, is_refinement=True)

    def advance(self, connection: Connection) -> None:
        """Follow the correction that is due on `connection`, after a message on it."""
        upload = self._uploads.get(connection)
        if upload is None or upload.share_id is None or self._transfers.is_expecting(upload.share_id):
            return
        upload.rounded = None
        share = self._context.state.incoming.get(upload.share_id)
        if share is None or share.mass is None:
            self.returned_count += share is not None
            del self._uploads[connection]

    def handle_closed(self, connection: Connection) -> None:
        self._uploads.pop(connection, None)

    def drop_unawaited_uploads(self) -> None:
        """Forget corrections that a restarted owner settled on another connection. No timeout would end them."""
        self._uploads = {connection: upload for connection, upload in self._uploads.items() if connection.waits}

    def cancel_requests(self) -> None:
        """Stop waiting for owners that have not made contact."""
        self._unrequested.clear()
        for connection in [each for each, upload in self._uploads.items() if upload.share_id is None]:
            connection.waits.pop(_INVITE, None)
            del self._uploads[connection]

    def _send(self, connection: Connection, data: bytes, *, is_refinement: bool) -> None:
        self._transfers.budget.spend(len(data))
        weight = max(1, self._context.state.compute_free_weight())
        self._connections.send(connection, StripeUpload(self._roster.group_id, weight, is_refinement, data))
