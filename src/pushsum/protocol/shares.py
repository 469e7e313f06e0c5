"""Open shares as both ends keep them, and how a share's mass is made, sent and read back.

`build_share` and the decoders run again when the log is replayed, against the same state, and so must be
bit-exact. The sender debits exactly the values that the receiver credits.
"""

from dataclasses import dataclass

from pushsum.arrays import Array, Bounds, Buffer, Float32Array, Float64Array
from pushsum.errors import ProtocolError
from pushsum.protocol.holding import Holding, ShareMass
from pushsum.protocol.weights import to_float
from pushsum.tensors import delta_codec, grid, lattice, mass

# (sender incarnation, number)
ShareId = tuple[int, int]
# No honest share comes near this, and sums of such values cannot overflow.
MAX_SHARE_MAGNITUDE = 1e100


@dataclass(frozen=True, slots=True)
class Counterparty:
    peer_id: int
    incarnation: int
    address: str | None


@dataclass(frozen=True, slots=True)
class Float32Plan:
    """The estimate, rounded to float32."""


@dataclass(frozen=True, slots=True)
class HandoverPlan:
    """All the mass, in float64."""


@dataclass(frozen=True, slots=True)
class LatticePlan:
    """The estimate, rounded to a lattice with one step a tensor."""

    steps: Float64Array
    seed: int


@dataclass(frozen=True, slots=True)
class StripeContent:
    """Entropy-coded mass on the range [start, stop) of the model. It is both the plan and the payload of its share."""

    start: int
    stop: int
    scale: float
    data: Buffer


Plan = Float32Plan | HandoverPlan | LatticePlan | StripeContent


@dataclass(frozen=True, slots=True)
class RawContent:
    values: Array
    scale: float


@dataclass(frozen=True, slots=True)
class LatticeContent:
    """Decoded against the receiver's estimate, as of the record that logs it."""

    data: Buffer


Content = RawContent | LatticeContent | StripeContent


@dataclass(slots=True)
class OutgoingShare:
    """Reserved while `mass` is set and the sender still owns it; then committed or aborted until acknowledged."""

    receiver: Counterparty
    weight: int
    mass: ShareMass | None
    # For a handover, the state's `mass_version` when it was reserved.
    handover_version: int | None
    # The effective steps of a lattice share, which refinements need.
    steps: Float32Array | None
    is_committed: bool = False
    # The receiver's sequence number once it had staged the share.
    staged_sequence: int = 0
    # The swarm clock when a later incarnation of the receiver acknowledged the commit.
    dormant_since: float | None = None


@dataclass(slots=True)
class IncomingShare:
    """Staged while `mass` is set; then credited until the sender has forgotten it."""

    sender: Counterparty
    receiver_incarnation: int
    weight: int
    mass: ShareMass | None
    # The sender's sequence number and time of last mixing when it sent the payload.
    sender_sequence: int
    mixed_at: float
    # The swarm clock when a later incarnation of the sender aborted the share.
    dormant_since: float | None = None


@dataclass(slots=True)
class PartialShare:
    """A lattice share whose hash does not match yet. It is not staged, so either end may drop it."""

    share: IncomingShare
    decoding: lattice.Decoding


@dataclass(slots=True)
class HeldMass:
    """Mass that enters the holding in installments: a stale share, or a debt if `weight` is negative."""

    mass: Float64Array
    weight: int


def build_share(holding: Holding, bounds: Bounds, weight: int, plan: Plan) -> tuple[ShareMass, Float32Array | None]:
    """Return the share's mass and, for a lattice share, its effective steps."""
    if isinstance(plan, HandoverPlan):
        return ShareMass(holding.compute_mass(), 1.0), None
    if isinstance(plan, StripeContent):
        return read_content(plan, bounds, weight), None
    values = holding.compute_share_values(weight)
    if isinstance(plan, Float32Plan):
        return ShareMass(mass.round_to_float32(values), to_float(weight)), None
    rounded = lattice.quantize(values, bounds, plan.steps, plan.seed)
    return ShareMass(rounded.points, to_float(weight)), rounded.steps


def read_content(content: RawContent | StripeContent, bounds: Bounds, weight: int) -> ShareMass:
    if isinstance(content, RawContent):
        check_values(content.values, bounds[-1], content.scale)
        return ShareMass(content.values, content.scale)
    if weight or not 0 <= content.start < content.stop <= bounds[-1] or abs(content.scale) > MAX_SHARE_MAGNITUDE:
        raise ProtocolError(f"invalid stripe [{content.start}, {content.stop}) with weight {weight}")
    _, stripe_bounds = grid.clip_segments(bounds, content.start, content.stop)
    return ShareMass(delta_codec.decode_deltas(content.data, tuple(stripe_bounds)), content.scale, content.start)


def check_values(values: Array, size: int, scale: float = 1.0) -> None:
    """Refuse full-width values from another peer that have the wrong length or are not finite."""
    if len(values) != size or values.dtype.kind != "f":
        raise ProtocolError(f"expected {size} floats, got {len(values)} of {values.dtype}")
    if not mass.compute_max_magnitude(values) * abs(scale) <= MAX_SHARE_MAGNITUDE:
        raise ProtocolError(f"values are not finite or exceed {MAX_SHARE_MAGNITUDE:g}")
