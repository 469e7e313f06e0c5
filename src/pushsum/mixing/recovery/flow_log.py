"""One neighbor's record of its flows with one owner, and the choice of the checkpoint to which all neighbors revert."""

from collections.abc import Collection, Iterable
from dataclasses import dataclass, field
from typing import NamedTuple

from pushsum.ledger.channels import Channel
from pushsum.ledger.records import Location
from pushsum.ledger.shares import CodedBlock
from pushsum.wire.messages.recovery import MAX_CHECKPOINT_COUNT, RecoveryReply, SumCheckpoint


class Flow(NamedTuple):
    """A share that has entered or left an owner's sum, or may yet enter it."""

    channel: Channel
    number: int
    # The mass that the neighbor has given up. Its scale is negated for a share that the neighbor has received.
    block: CodedBlock
    # Where that mass was on the neighbor's disk: PENDING or SUM.
    location: Location
    # The owner's sequence number after it has delivered or acknowledged the share, and infinity until then.
    owner_sequence: float
    has_update: bool = False
    is_publish: bool = False
    # The neighbor's last update that had been published on this stripe before an upload.
    published_count: int = 0


@dataclass(slots=True)
class FlowLog:
    own_incarnation: int
    # Those that the confirmed checkpoint does not include.
    flows: list[Flow] = field(default_factory=list)
    # By sequence number, from the confirmed one on.
    checkpoints: dict[int, SumCheckpoint] = field(default_factory=dict)
    confirmed_sequence: int = 0

    def add_checkpoints(self, checkpoints: Iterable[SumCheckpoint]) -> None:
        """Keep the `checkpoints` that the owner has sent to this peer."""
        self.checkpoints.update((each.sequence, each) for each in checkpoints)
        self.checkpoints = dict(sorted(self.checkpoints.items())[-MAX_CHECKPOINT_COUNT:])

    def confirm_checkpoint(self, sequence: int, copies: Iterable[SumCheckpoint] = ()) -> None:
        """Drop the flows that the checkpoint `sequence` includes. Another peer's `copies` replace a missing one."""
        known = {each.sequence: each for each in copies if each.sequence == sequence} | self.checkpoints
        if sequence >= self.confirmed_sequence and sequence in known:
            self.confirmed_sequence, self.checkpoints = sequence, {}
            self.add_checkpoints(each for each in known.values() if each.sequence >= sequence)
            self.flows = [each for each in self.flows if not self._is_included(each, known[sequence])]

    def find_complete_sequence(self, credited_number: int) -> int:
        """Return the last checkpoint whose shares for this peer end by `credited_number`, or 0."""
        return max(
            (
                sequence
                for sequence, each in self.checkpoints.items()
                if (cursors := each.cursors.get(self.own_incarnation)) is None
                or cursors.committed_number <= credited_number
            ),
            default=0,
        )

    def find_committed_number(self, sequence: int) -> int:
        """Return the number of the last share for this peer in the checkpoint `sequence`, or 0 if it is unknown."""
        checkpoint = self.checkpoints.get(sequence)
        cursors = checkpoint.cursors.get(self.own_incarnation) if checkpoint else None
        return cursors.committed_number if cursors else 0

    def is_member_of_checkpoint(self) -> bool:
        """Return whether the confirmed checkpoint counted this peer, and says which of its uploads were published."""
        checkpoint, own = self.checkpoints.get(self.confirmed_sequence), self.own_incarnation
        return checkpoint is not None and own in checkpoint.voters and own in checkpoint.cursors

    def may_lack_shares(self, credited_number: int) -> bool:
        """Return whether the confirmed checkpoint counted this peer, and may have a share after `credited_number`."""
        checkpoint = self.checkpoints.get(self.confirmed_sequence)
        if checkpoint is None or self.own_incarnation not in checkpoint.voters:
            return False
        cursors = checkpoint.cursors.get(self.own_incarnation)
        return cursors is None or cursors.committed_number > credited_number

    def _is_included(self, flow: Flow, checkpoint: SumCheckpoint) -> bool:
        if (cursors := checkpoint.cursors.get(self.own_incarnation)) is None:
            # A voter with another one's copy lags, and cannot tell which of its flows came later.
            return self.own_incarnation in checkpoint.voters or flow.owner_sequence <= checkpoint.base_sequence
        if flow.channel.is_upload:
            return flow.number <= cursors.summed_numbers.get(flow.block.stripe_index, 0)
        is_received = flow.channel.receiver == self.own_incarnation
        return flow.number <= (cursors.committed_number if is_received else cursors.credited_number)


def choose_checkpoint(votes: dict[int, RecoveryReply]) -> SumCheckpoint | None:
    """Return the last checkpoint that is confirmed, or complete on most of its voters in `votes`, by incarnation.

    Reverting a publish also removes the updates of the owner and of members that have gone, so a minority that lacks it
    loses its part instead. Return None if there is none, or if a later flow cannot be compensated.
    """
    replies: Collection[RecoveryReply] = votes.values()
    confirmed_sequence = max(each.confirmed_sequence for each in replies)
    checkpoints = {each.sequence: each for reply in replies for each in reply.checkpoints}
    for sequence, checkpoint in sorted(checkpoints.items(), reverse=True):
        are_complete = [votes[each].complete_sequence >= sequence for each in checkpoint.voters if each in votes]
        if all(are_complete) or 2 * sum(are_complete) > len(are_complete) or sequence <= confirmed_sequence:
            return checkpoint if all(each.untracked_sequence <= sequence for each in replies) else None
    return None
