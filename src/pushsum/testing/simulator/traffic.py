"""Which part of a message is model data, and what that data is for."""

from collections import Counter

from pushsum.ledger.shares import CodedBlock, MassShare, PublishShare, Share, ShareKind, WeightShare
from pushsum.wire import messages

TRAFFIC_KINDS = ("upload", "gossip", "publish", "sync", "handover", "relay", "control")


def count_bytes_sent(counters: Counter[str]) -> int:
    return sum(counters[f"{kind}_bytes"] for kind in TRAFFIC_KINDS)


def list_payloads(message: messages.Message) -> list[tuple[str, int]]:
    """Return the kind and the size in bytes of each part of `message` that grows with the model."""
    match message:
        case messages.Delivery():
            residues = [("gossip", len(data)) for data in message.residues.values()]
            return [*map(_measure_share, message.shares), *residues]
        case messages.ForwardedDelivery(is_complete=True):
            return list_payloads(message.delivery)
        case messages.MaskedUpload():
            return [("upload", len(message.data))]
        case messages.OwnerReport():
            return [("sync", len(status.data)) for status in message.stripes if status.data]
        case messages.GossipMean():
            return [("gossip", len(message.lattice_data) + message.exact_values.nbytes)]
        case messages.GossipRefinement():
            return [("gossip", len(message.data))]
        case messages.EstimateReply() | messages.NewerEstimateReply():
            return [("sync", len(data)) for data in message.stripes]
        case messages.PieceReply() if message.data:
            return [("sync", len(message.data))]
    return []


def _measure_share(share: Share) -> tuple[str, int]:
    if isinstance(share, PublishShare):
        return "publish", len(share.publish.data)
    if isinstance(share, MassShare):
        kind = {ShareKind.GOSSIP: "gossip", ShareKind.RETURN: "handover"}.get(share.kind, "upload")
        return kind, len(share.block.data) if isinstance(share.block, CodedBlock) else share.block.values.nbytes
    return "handover", sum(map(len, share.copies.values())) if isinstance(share, WeightShare) else 0
