"""The unions of the averaging protocol. Reports, offers and joins are one-way; all else is the body of a call."""

from pushsum.wire.messages.batches import MassRequest, MemberReply, MemberRequest
from pushsum.wire.messages.calls import CallMessage
from pushsum.wire.messages.catch_up import CatchUpReply, CatchUpRequest
from pushsum.wire.messages.handover import (
    Confirmation,
    OwnershipRequest,
    RemainderCopy,
    RemainderShare,
    SuccessorRequest,
)
from pushsum.wire.messages.metrics import MetricFlushRequest, MetricSumsRequest, UnusedCover
from pushsum.wire.messages.offers import OfferList, TrainerList
from pushsum.wire.messages.pairs import PairHalves, PairInvitation, ProxyRequest
from pushsum.wire.messages.reports import JoinDigestsRequest, JoinList, JoinsRequest, NeighborReport, Renewal
from pushsum.wire.messages.trees import HalfRequest, HolderRequest, SumReply, SumRequest

ShareMessage = NeighborReport | Renewal | JoinList | OfferList | CallMessage
CallBody = (
    CatchUpRequest
    | CatchUpReply
    | JoinsRequest
    | SumRequest
    | HolderRequest
    | HalfRequest
    | SumReply
    | MemberRequest
    | MemberReply
    | MassRequest
    | OwnershipRequest
    | SuccessorRequest
    | Confirmation
    | PairInvitation
    | PairHalves
    | ProxyRequest
    | MetricSumsRequest
    | RemainderCopy
    | TrainerList
    | JoinDigestsRequest
    | RemainderShare
    | MetricFlushRequest
    | UnusedCover
)
