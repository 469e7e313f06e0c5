"""The engine's one entry point for fleet metrics. Of the averaging protocol, they use stripe 0's route and the batches.

window ends > notices activate it > peers offer > the owner collects > it finishes the window > notices spread that
"""

import math
from collections.abc import Callable, Sequence

from pushsum.aggregation.tasks import Tasks
from pushsum.base.contacts import Contact
from pushsum.codec.masking import MaskKeys
from pushsum.metrics.author import MetricAuthor
from pushsum.metrics.collector import MetricCollector
from pushsum.metrics.flush import UploadFlusher
from pushsum.metrics.forwarder import SumForwarder
from pushsum.metrics.notices import NoticeGossip
from pushsum.metrics.state import MetricsState
from pushsum.metrics.stop import MetricsStop
from pushsum.roster.context import Context
from pushsum.roster.neighbors import Neighbors
from pushsum.roster.owners import OwnerTracker
from pushsum.rpc.calls import Request
from pushsum.wire.messages.batches import MassRequest, MemberRequest
from pushsum.wire.messages.handover import Confirmation
from pushsum.wire.messages.metrics import MetricFlushRequest, MetricSumsRequest, UnusedCover
from pushsum.wire.messages.offers import EntryOffer, Offerer
from pushsum.wire.messages.shares import CallBody


class MetricsExchange:
    def __init__(
        self,
        context: Context,
        state: MetricsState,
        neighbors: Neighbors,
        tracker: OwnerTracker,
        tasks: Tasks,
        get_keys: Callable[[], MaskKeys],
        list_contacts: Callable[[], Sequence[Contact]],
    ) -> None:
        self._context = context
        self._state = state
        self._neighbors = neighbors
        self._tracker = tracker
        self._author = MetricAuthor(context, state, get_keys)
        self._forwarder = SumForwarder(context, state)
        self.collector = MetricCollector(context, state)
        self._flusher = UploadFlusher(context, state, self._author, tasks)
        self._stop = MetricsStop(
            context, state, neighbors, self._author, self.collector, self._forwarder, self._flusher, list_contacts
        )
        self.notices = NoticeGossip(context, state, neighbors)

    @property
    def is_waiting(self) -> bool:
        """Whether a stop should wait, because this peer has metrics that another peer may be about to take."""
        return self._stop.is_waiting(self._tracker.route)

    def handle_request(self, request: Request[CallBody]) -> bool:
        """Answer `request` and return True, unless it is not about metrics."""
        match body := request.body:
            case MetricSumsRequest() if self._state.stop_deadline is not None:
                request.refuse()
            case MetricSumsRequest():
                for content in body.sums:
                    self._state.hold_sum(content)
                request.send_reply(Confirmation())
            case MetricFlushRequest():
                self._flusher.handle_request(request, body)
            case UnusedCover():
                for collection_id in body.collection_ids:
                    self._author.take_back_cover(collection_id)
                request.send_reply(Confirmation())
            case MemberRequest() if (layout := body.collection.metric_layout) is not None:
                self._author.handle_member_request(request, body.collection, layout)
            case MassRequest() if (layout := body.collection.metric_layout) is not None:
                self._author.handle_mass_request(request, body, layout)
            case _:
                return False
        return True

    def advance(self, offerer: Offerer, *, is_alone: bool, is_ready_to_stop: bool) -> list[EntryOffer]:
        """Take every step that is possible, and return the offers to route.

        `is_ready_to_stop` is whether the peer is stopping, and waits for nothing else.
        """
        route, is_stopping = self._tracker.route, is_ready_to_stop or self._stop.is_due()
        is_owner = route is not None and route.next_hop_id == self._context.state.peer_id
        self._forwarder.finish_calls()
        self._flusher.advance(is_stopping=is_stopping and self._state.stop_deadline is not None)
        # A link can outlast its peer's reachability by several rounds.
        heard_at = max((each.connection.heard_at for each in self._neighbors.linked), default=-math.inf)
        self.collector.advance(may_collect=is_owner and not is_stopping, heard_at=math.inf if is_alone else heard_at)
        self._stop.advance(route, is_ready=is_stopping)
        self.notices.advance()
        if route is None:
            return []
        if not is_owner and self._state.stop_deadline is None:
            self._forwarder.forward_to_owner(route)
        elif self._state.stop_deadline is None:
            self._forwarder.copy_collected_sums(route, self._neighbors)
        return self._author.take_offers(offerer, route.heartbeat.owner.incarnation)
