"""What a peer needs from a mixing algorithm. `node/` uses a mixer only through `Mixer`.

A mixer serves one active period of one incarnation. The node creates it once the peer may move mass, and drops it
without notice when the settings, the generation or the incarnation change. So anything that must outlast a mixer is in
the ledger.
"""

from dataclasses import dataclass
from typing import Protocol

from pushsum.ledger.channels import Channel
from pushsum.ledger.shares import Contact, MassShare, PublishShare, ShareKind, WeightShare
from pushsum.overlay.connections import Connection
from pushsum.transfer.share_receiver import Origin
from pushsum.transfer.upload_settlement import Settlement
from pushsum.wire.configuration import Connectivity
from pushsum.wire.messages import Message, Shuffle


@dataclass(frozen=True, slots=True)
class MixerStatus:
    """The fields of `Status` that a mixer supplies. The defaults describe a peer that is not mixing."""

    mean_partner_weight: float
    mixed_update_index: int = 0
    settled_update_index: int = 0
    staged_share_count: int = 0
    is_leaf: bool = False
    is_waiting_for_weight: bool = False
    is_withholding_mass: bool = False
    group_id: int | None = None
    group_size: int = 0
    owned_stripe_count: int = 0
    wait_reason: str | None = None
    wait_remaining_s: float | None = None


@dataclass(frozen=True, slots=True)
class Withdrawal:
    """What a leaving peer needs in order to pass on the rest of its disk."""

    # The peers that may take its records, with the preferred one last. Never empty.
    successors: tuple[Contact, ...]
    # The `scale` of the `PendingCommitted` record that sends the remaining pending mass.
    pending_scale: float = 1.0


class Mixer(Protocol):
    @property
    def is_current(self) -> bool:
        """Whether the estimate has mixed with the swarm within the staleness limit."""

    @property
    def settled_update_index(self) -> int:
        """The last update of which nothing that this peer can do now would publish more, or 0."""

    @property
    def has_group(self) -> bool:
        """Whether other peers count on this one, even while it has no connection to them."""

    @property
    def avoids_relaying(self) -> bool:
        """Whether the peer is too slow, or too close to a handover, to relay for others."""

    def get_status(self) -> MixerStatus: ...

    # Time.

    def start_round(self) -> None:
        """Start a round. `advance` follows."""

    def advance(self, *, is_reachable: bool, connectivity: Connectivity) -> None:
        """Take every step that has become possible. `is_reachable` says whether most peers can connect directly."""

    def send_reports(self) -> None:
        """Send the messages that must follow the shares that the last `advance` has committed."""

    def publish_if_alone(self) -> None:
        """Merge all pending mass into the estimate, if this is the swarm's only peer. It precedes each read."""

    # Input from other peers. A method may raise ProtocolError, which closes the sender's connection.

    def handle_message(self, connection: Connection, message: Message) -> None:
        """Handle a validated `message` for which the node has no handler, or ignore it if the mixer has none."""

    def handle_departure(self, peer_id: int, *, keeps_sums: bool) -> None:
        """Note that `peer_id` has suspended or left. With `keeps_sums`, its sums may need a recovery."""

    def handle_shuffle(self, connection: Connection, shuffle: Shuffle) -> None:
        """Read what the sender's `complete_shuffle` has added to `shuffle`."""

    def complete_shuffle(self, shuffle: Shuffle, request: Shuffle | None) -> Shuffle:
        """Return the outgoing `shuffle` with the mixer's fields. `request` is the shuffle that it answers, if any."""

    def handle_share(self, origin: Origin, share: MassShare | PublishShare | WeightShare) -> None:
        """Call `ShareReceiver.credit_share` once for `share`, or leave it with its sender by not calling it."""

    def must_wait_for_weight(self, kind: ShareKind, weight: float, *, is_overdue: bool) -> bool:
        """Return whether too little weight is connected for a share of `kind` that was meant for `weight`.

        The share is in an outbox to this disk. `is_overdue` says whether it has waited for the departure timeout.
        """

    def is_in_open_batch(self, channel: Channel) -> bool:
        """Return whether this peer, as an owner, may yet sum the masked upload on `channel`."""

    def handle_settlement(self, settlement: Settlement) -> None:
        """Note that a masked upload from an outbox on this disk has been summed or refunded."""

    def record_adoption(self, mixed_at: float | None) -> None:
        """Note that the estimate is a copy of one that last mixed at the swarm time `mixed_at`, if at all."""

    # Local updates.

    def scale_step(self, step_weight: int) -> float:
        """Return the factor for a training step of `step_weight` units, which the node then saves."""

    def record_update(self, *, is_nonzero_delta: bool) -> None:
        """Note that an update was saved. `is_nonzero_delta` is false for a training step, and for all zeros."""

    def is_update_published(self, update_index: int) -> bool:
        """Return whether all of the update with the positive `update_index` is in the estimate."""

    # Handover: `drain` until it returns None, and then `withdraw` once.

    def drain(self, *, has_unsettled_updates: bool, deadline: float) -> str | None:
        """Take the next step to publish the peer's updates and give away its weight.

        Return what the peer is waiting for, or None once it may withdraw. `has_unsettled_updates` says whether this
        process has saved an update that none of its mixers has settled. The handover times out at `deadline`.
        """

    def withdraw(self, *, is_permanent: bool) -> Withdrawal:
        """Stop mixing with other peers. `is_permanent` is true for `leave`. Events still arrive afterwards."""

    def cancel_handover(self) -> None:
        """Undo `drain`, and mix as usual."""
