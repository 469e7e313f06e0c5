"""Range checks on the fields of a received message, before any handler reads them.

The serializer guarantees only types and finite floats. A value beyond these limits could overflow in a handler and
stop the peer, or be saved and stop it again at every start. The codecs validate their own payloads.
"""

from collections.abc import Iterable

from pushsum.base import tuning
from pushsum.codec.key_agreement import KEY_SIZE_BYTES, check_public_key
from pushsum.errors import ProtocolError
from pushsum.ledger.handover_records import HandoverRecords, decode_handover_records
from pushsum.ledger.shares import Correction, MassShare, PublishShare, RecordsShare, Share, WeightShare, get_weight
from pushsum.ledger.state import HeaviestPeer
from pushsum.ledger.weights import MAX_UNITS, to_float
from pushsum.wire import messages
from pushsum.wire.configuration import GROUP_ID_BIT_COUNT, GroupConfiguration, Member
from pushsum.wire.messages import MAX_TENSOR_RATIO

_MAX_WEIGHT = to_float(MAX_UNITS)
# Sums over a group must stay below MAX_UNITS.
_MAX_MEMBER_UNITS = MAX_UNITS >> 20
# 30,000 years, at which a float64 clock still resolves a millisecond.
_MAX_TIME_S = 1e12


def check_message(message: messages.Message, stripe_count: int) -> None:
    """Raise ProtocolError if a field of `message` is out of range."""
    for name in ("swarm_time", "busy_until", "mixed_at", "committed_at"):
        _check_time(name, getattr(message, name, None))
    _check_range("load", getattr(message, "load", 0), 0, 2**32)
    if (stripe_index := getattr(message, "stripe_index", None)) is not None:
        _check_stripes([stripe_index], stripe_count)
    for name in ("group", "other_group", "merge_candidate"):
        if (summary := getattr(message, name, None)) is not None:
            _check_range("a group's size", summary.size, 1, 2**32)
            _check_range("public_count", summary.public_count, 0, summary.size)
            _check_range("dependent_count", summary.dependent_count, 0, summary.size)
            _check_range("a group's weight", summary.weight, -MAX_UNITS, MAX_UNITS)
    match message:
        case messages.ForwardedDelivery():
            check_message(message.delivery, stripe_count)
        case messages.Delivery():
            _check_range("first_number", message.first_number, 1, 2**63)
            _check_range("backlog_count", message.backlog_count, 0, 2**63)
            for share in message.shares:
                _check_share(share, stripe_count)
        case messages.Acknowledgment():
            _check_stripes(message.missing_stripes, stripe_count)
        case messages.OwnerReport():
            _check_stripes((status.stripe_index for status in message.stripes), stripe_count)
            _check_range("swarm_weight", message.swarm_weight, 0, _MAX_WEIGHT)
            _check_range("swarm_size", message.swarm_size, 1, 2**63)
            _check_heaviest(message.heaviest)
            for status in message.stripes:
                _check_time("mixed_at", status.mixed_at)
        case messages.MemberReport():
            _check_member(message.member)
        case messages.CoordinatorReport():
            if message.configuration is not None:
                _check_configuration(message.configuration, stripe_count)
            for member in message.delta.changed_members if message.delta else ():
                _check_member(member)
        case messages.Shuffle():
            _check_stripes([*message.owned_stripes, *(index for index, _ in message.owners)], stripe_count)
        case messages.SyncRequest():
            _check_stripes(message.samples, stripe_count)
        case messages.GossipOffer():
            _check_range("exchange_id", message.exchange_id, 0, 2**63)
            _check_summary(message.summary)
        case messages.GossipMean():
            _check_summary(message.summary)
        case messages.UploadOffer():
            check_public_key(message.public_key)
            for ratio in message.tensor_ratios:
                _check_range("a tensor ratio", ratio, 0, MAX_TENSOR_RATIO)
        case messages.UploadInvitation(batch_id=int(batch_id)):
            _check_range("batch_id", batch_id, 0, 2**127)
            check_public_key(message.previous_key)
            check_public_key(message.next_key)
            _check_range("the size of sealing_key", len(message.sealing_key), KEY_SIZE_BYTES, KEY_SIZE_BYTES)
        case messages.MaskedUpload():
            _check_range("number", message.number, 0, 2**63)
            _check_correction(message.correction)
        case messages.DialBackRequest():
            _check_range("port", message.port, 1, 65535)
        case messages.RouteReply():
            _check_range("relay_count", message.relay_count, 0, tuning.MAX_RELAY_COUNT)
        case messages.IntroductionRequest():
            _check_range("token", message.token, 0, 2**63 - 1)
            if (chain := message.chain) is not None:
                _check_range("the length of path", len(chain.path), 0, len(chain.visited_ids))
                max_count = messages.MAX_CHAIN_VISIT_COUNT - len(chain.visited_ids)
                _check_range("remaining_count", chain.remaining_count, 0, max_count)
        case messages.Introduction():
            _check_range("the length of return_path", len(message.return_path), 0, messages.MAX_CHAIN_VISIT_COUNT - 1)
            _check_range("token", message.token, 0, 2**63 - 1)
            _check_range("the number of punch_addresses", len(message.punch_addresses), 0, 2)
        case messages.Hello():
            _check_range("joined_weight", message.joined_weight, 0, MAX_UNITS)
            for features in (message.features, message.required_features):
                _check_range("a feature mask", features, 0, 2**64 - 1)


def check_handover_records(handover: HandoverRecords, stripe_count: int) -> None:
    """Raise ProtocolError if a share in `handover`, or in records nested in it, is invalid."""
    handovers = [handover]
    while handovers:
        for share in (share for outbox in handovers.pop().outboxes.values() for share in outbox.shares):
            _check_share(share, stripe_count)
            if isinstance(share, RecordsShare):
                handovers.append(decode_handover_records(share))


def _check_share(share: Share, stripe_count: int) -> None:
    _check_range("a share's weight", get_weight(share), 0, _MAX_MEMBER_UNITS)
    if isinstance(share, PublishShare):
        _check_stripes([share.publish.stripe_index], stripe_count)
        _check_range("counted_weight", share.counted_weight, -_MAX_MEMBER_UNITS, _MAX_MEMBER_UNITS)
    elif isinstance(share, MassShare):
        _check_stripes([share.block.stripe_index], stripe_count)
        _check_correction(share.correction)
    elif isinstance(share, WeightShare):
        _check_range("the number of digests", len(share.digests), stripe_count, stripe_count)


def _check_correction(correction: Correction) -> None:
    for weight in (correction.weight, correction.late_weight, correction.stale_weight):
        _check_range("a correction's weight", weight, 0, _MAX_WEIGHT)


def _check_summary(summary: messages.MeanSummary) -> None:
    for weight in (summary.weight, summary.late_weight, summary.unspread_weight):
        _check_range("a mean's weight", weight, 0, _MAX_WEIGHT)
    _check_heaviest(summary.heaviest)


def _check_heaviest(peer: HeaviestPeer) -> None:
    _check_range("the heaviest peer's weight", peer.weight, 0, _MAX_WEIGHT)
    _check_time("seen_at", peer.seen_at)


def _check_configuration(configuration: GroupConfiguration, stripe_count: int) -> None:
    _check_range("group_id", configuration.group_id, 0, 2**GROUP_ID_BIT_COUNT)
    for member in configuration.members:
        _check_member(member)
    member_ids = configuration.by_peer_id.keys()
    is_complete = len(configuration.owner_ids) == stripe_count and configuration.stripes_by_owner.keys() <= member_ids
    if not is_complete or len(member_ids) < len(configuration.members):
        raise ProtocolError("a group configuration needs distinct members, and one of them as each stripe's owner")


def _check_member(member: Member) -> None:
    _check_range("joined_weight", member.joined_weight, 0, _MAX_MEMBER_UNITS)
    _check_range("pending_weight", member.pending_weight, 1, _MAX_MEMBER_UNITS)
    _check_range("step_weight", member.step_weight, 0, _MAX_MEMBER_UNITS)
    for weight in (member.weight, member.target_weight):
        _check_range("a member's weight", weight, -_MAX_MEMBER_UNITS, _MAX_MEMBER_UNITS)


def _check_stripes(indexes: Iterable[int], stripe_count: int) -> None:
    for index in indexes:
        _check_range("stripe_index", index, 0, stripe_count - 1)


def _check_time(name: str, time_s: float | None) -> None:
    if time_s is not None:
        _check_range(name, time_s, -_MAX_TIME_S, _MAX_TIME_S)


def _check_range(name: str, value: float, minimum: float, maximum: float) -> None:
    if not minimum <= value <= maximum:
        raise ProtocolError(f"{name} must be from {minimum:g} to {maximum:g}, got {value!r:.40}")
