"""An owner, its members `a` and `b`, and a gossip partner, with one FIFO queue in each direction between them.

The owner can be lost in any state, so the invariant runs a recovery in each, with the product's `FlowLog` and
`choose_checkpoint`. A share's true position is the owner's sequence number at which it entered or left the sum.

The product confirms a checkpoint half a round after its announcement at the earliest. The model assumes that the
announcement and all earlier acknowledgments have arrived by then.
"""

import enum
import math
from typing import NamedTuple

from pushsum.ledger.channels import Channel
from pushsum.ledger.records import Location
from pushsum.ledger.shares import CodedBlock
from pushsum.mixing.recovery.flow_log import Flow, FlowLog, choose_checkpoint
from pushsum.wire.messages.recovery import ChannelCursors, RecoveryReply, RecoveryStatus, SumCheckpoint

MEMBERS, PARTNER, OWNER = (0, 1), 2, 3
NEIGHBORS = (*MEMBERS, PARTNER)
_BLOCK = CodedBlock(0, 1.0, b"")


class Defect(enum.Enum):
    DECIDE_WITHOUT_VOTES = enum.auto()
    ANNOUNCE_BEFORE_PARTNER_ACKNOWLEDGES = enum.auto()
    CONFIRM_BEFORE_MEMBERS_ACKNOWLEDGE = enum.auto()


class Link(NamedTuple):
    """Everything between the owner and one neighbor."""

    sent_count: int = 0
    # The owner's sequence numbers at which it credited the neighbor's shares, and committed its own.
    credited: tuple = ()
    committed: tuple = ()
    # The owner's messages, each (its sequence number, None for a share or else (announced, confirmed)).
    messages: tuple = ()
    read_count: int = 0

    def list_received_sequences(self):
        return [sequence for sequence, report in self.messages[: self.read_count] if report is None]

    def has_shares(self, sequence):
        return len(self.list_received_sequences()) >= sum(each <= sequence for each in self.committed)


class State(NamedTuple):
    sequence: int = 1
    links: tuple = (Link(),) * len(NEIGHBORS)
    # (sequence, base_sequence) of each checkpoint.
    checkpoints: tuple = ((1, 1),)
    announced: int = 1
    confirmed: int = 1

    def update_link(self, index, **fields):
        return self._replace(
            links=(*self.links[:index], self.links[index]._replace(**fields), *self.links[index + 1 :])
        )

    def send_message(self, index, report=None):
        return self.update_link(index, messages=(*self.links[index].messages, (self.sequence, report)))

    def commit_share(self, index):
        state = self._replace(sequence=self.sequence + 1)
        return state.update_link(index, committed=(*state.links[index].committed, state.sequence))


class RecoveryModel:
    """Neighbor i sends `share_counts[i]` shares. The owner sends `gossip_count` to the partner."""

    initial_state = State()
    format_state = staticmethod(repr)

    def __init__(self, share_counts, gossip_count, publish_count, defect=None):
        self._share_counts, self._gossip_count, self._publish_count = share_counts, gossip_count, publish_count
        self._defect = defect

    def list_transitions(self, state):
        for index, link in enumerate(state.links):
            if link.sent_count < self._share_counts[index]:
                yield f"{index} sends", state.update_link(index, sent_count=link.sent_count + 1)
            if len(link.credited) < link.sent_count:
                credited = state._replace(sequence=state.sequence + 1)
                yield f"credit {index}", credited.update_link(index, credited=(*link.credited, credited.sequence))
            if link.read_count < len(link.messages):
                yield f"{index} reads", self._announce(state.update_link(index, read_count=link.read_count + 1))
        if len(state.links[PARTNER].committed) < self._gossip_count:
            yield "gossip", state.commit_share(PARTNER).send_message(PARTNER)
        if len(state.checkpoints) <= self._publish_count:
            yield "publish", self._publish(self._confirm(state))

    def check_recovery(self, state):
        """The neighbors must keep exactly the flows up to one checkpoint, and have all of the owner's shares of it."""
        logs = [_replay_log(state, index) for index in NEIGHBORS]
        voters = MEMBERS[:1] if self._defect is Defect.DECIDE_WITHOUT_VOTES else MEMBERS
        checkpoint = choose_checkpoint({index: _build_vote(logs[index], state.links[index]) for index in voters})
        for index, (log, link) in enumerate(zip(logs, state.links, strict=True)):
            if not link.has_shares(checkpoint.sequence):
                return f"Lost: neighbor {index} lacks a share of checkpoint {checkpoint.sequence}"
            log.confirm_checkpoint(checkpoint.sequence, [checkpoint])
            expected = set()
            for channel, sequences, count in (
                (Channel(index, OWNER), link.credited, link.sent_count),
                (Channel(OWNER, index), link.committed, len(link.list_received_sequences())),
            ):
                included_count = sum(each <= checkpoint.sequence for each in sequences)
                expected |= {(channel, number) for number in range(included_count + 1, count + 1)}
            if {(each.channel, each.number) for each in log.flows} != expected:
                return f"Inconsistent: neighbor {index} compensates {log.flows}, expected {expected}"
        return None

    def _publish(self, state):
        for index in MEMBERS:
            state = state.commit_share(index)
        state = self._announce(state._replace(checkpoints=(*state.checkpoints, (state.sequence, state.confirmed))))
        for index in MEMBERS:
            state = state.send_message(index)
        return state

    def _announce(self, state):
        is_eager = self._defect is Defect.ANNOUNCE_BEFORE_PARTNER_ACKNOWLEDGES
        sequence = max(each for each, _ in state.checkpoints if is_eager or state.links[PARTNER].has_shares(each))
        return _send_reports(state._replace(announced=sequence), MEMBERS) if sequence > state.announced else state

    def _confirm(self, state):
        is_eager = self._defect is Defect.CONFIRM_BEFORE_MEMBERS_ACKNOWLEDGE
        is_acknowledged = is_eager or all(state.links[index].has_shares(state.announced) for index in MEMBERS)
        unread_reports = (report for link in state.links for _, report in link.messages[link.read_count :])
        if is_acknowledged and not any(unread_reports) and state.announced > state.confirmed:
            return _send_reports(state._replace(confirmed=state.announced), NEIGHBORS)
        return state


def _send_reports(state, indexes):
    for index in indexes:
        state = state.send_message(index, (state.confirmed if index == PARTNER else state.announced, state.confirmed))
    return state


def _build_checkpoint(state, sequence, base_sequence, receiver):
    partner = state.links[PARTNER]
    has_partner = any(base_sequence < each <= sequence for each in (*partner.credited, *partner.committed))
    cursors = {
        index: ChannelCursors(
            sum(each <= sequence for each in link.committed), sum(each <= sequence for each in link.credited), {}
        )
        for index, link in enumerate(state.links)
        if (has_partner if index == PARTNER else index == receiver)
    }
    return SumCheckpoint(sequence, base_sequence, cursors, MEMBERS)


def _replay_log(state, index):
    link, log = state.links[index], FlowLog(index)
    acknowledged = [each for each in link.credited if each <= state.confirmed]
    for channel, sequences in (
        (Channel(index, OWNER), [*acknowledged, *[math.inf] * (link.sent_count - len(acknowledged))]),
        (Channel(OWNER, index), link.list_received_sequences()),
    ):
        log.flows += [Flow(channel, number, _BLOCK, Location.SUM, each) for number, each in enumerate(sequences, 1)]
    for announced, confirmed in [(1, 1), *(report for _, report in link.messages[: link.read_count] if report)]:
        log.add_checkpoints(
            _build_checkpoint(state, *each, index) for each in state.checkpoints if confirmed <= each[0] <= announced
        )
        log.confirm_checkpoint(confirmed)
    return log


def _build_vote(log, link):
    complete_sequence = log.find_complete_sequence(len(link.list_received_sequences()))
    checkpoints = tuple(log.checkpoints.values())
    return RecoveryReply(OWNER, RecoveryStatus.VOTED, checkpoints, log.confirmed_sequence, complete_sequence)
