"""Decides from the replicated notices which open shares are due, and what a disk must ask and answer."""

import enum
from collections.abc import Callable, Iterable

import numpy as np

from pushsum.accounts.state import ReplicaState
from pushsum.base.arrays import Buffer, Float64Array
from pushsum.base.weights import to_float
from pushsum.tensors.stripes import split_stripes
from pushsum.upgrade.blocks import BLOCKS_SERIALIZER, derive_sealing_key, sum_blocks, unseal_block
from pushsum.upgrade.channels import Channel
from pushsum.upgrade.state import JOIN_LABEL, Condition, OpenShare, UpgradeState, compute_id
from pushsum.wire.messages.upgrade import UNKNOWN_NUMBER, CursorNotice


class Verdict(enum.Enum):
    OPEN = enum.auto()
    DUE = enum.auto()
    CREDITED = enum.auto()


def judge_conditions(notices: UpgradeState, conditions: Iterable[Condition]) -> Verdict:
    verdict = Verdict.DUE
    for channel, number in conditions:
        notice = notices.cursors.get(channel)
        if notice is None or notice.credited_number == UNKNOWN_NUMBER:
            verdict = Verdict.OPEN
        elif notice.credited_number >= number:
            return Verdict.CREDITED
    return verdict


def judge_share(notices: UpgradeState, share: OpenShare, generation_number: int) -> Verdict:
    """Return the verdict on `share` for a peer in generation `generation_number`."""
    if (verdict := judge_conditions(notices, share.conditions)) is not Verdict.DUE:
        return verdict
    is_waiting = (
        (share.is_sealed and not notices.cursors[share.conditions[0][0]].sealing_key)
        or (share.is_repayment and not _is_repayment_due(notices, share.entry_id.author_id))
        # A generation that no old directory had takes all weight from the map of joins.
        or (share.generation_number != generation_number and not is_old_generation(notices, generation_number))
    )
    return Verdict.OPEN if is_waiting else Verdict.DUE


def is_old_generation(notices: UpgradeState, generation_number: int) -> bool:
    return any(each.generation_number == generation_number for each in notices.weights.values())


def list_questions(state: UpgradeState) -> dict[tuple[int, int], CursorNotice]:
    conditions = [each for share in state.shares.values() for each in share.conditions]
    conditions += [each for inbox in state.inboxes for each in inbox.conditions]
    # The last number of a channel replaces the others. A staged share's sender answers unasked.
    return {channel: CursorNotice(number) for channel, number in sorted(conditions) if channel.receiver}


def list_answers(state: UpgradeState, notices: UpgradeState) -> dict[tuple[int, int], CursorNotice]:
    """Return the answers that the inboxes of `state` give to the questions in `notices`."""
    inboxes = {
        each.receiver: each for each in state.inboxes if judge_conditions(notices, each.conditions) is Verdict.DUE
    }
    answers = {}
    for key, question in notices.cursors.items() if inboxes else ():
        if (inbox := inboxes.get(key[1])) is not None:
            channel = Channel(*key)
            cursor = inbox.cursors.get(channel.cursor_key, 0)
            is_refused = channel.is_upload and cursor < question.last_sent_number
            sealing_key = derive_sealing_key(inbox.key, channel.cursor_key) if is_refused else b""
            answers[key] = CursorNotice(question.last_sent_number, cursor, sealing_key)
    return answers


def load_mass(
    notices: UpgradeState, share: OpenShare, replica: ReplicaState, load_blob: Callable[[str], Buffer]
) -> Float64Array:
    """Return the flat mass of the due `share`, relative to the model of the generation."""
    if not share.stripe_count:
        return np.zeros(replica.schema.size)
    blocks = BLOCKS_SERIALIZER.decode(load_blob(share.blob_name))
    if share.is_sealed:
        channel, number = share.conditions[0]
        blocks = tuple(unseal_block(each, number, notices.cursors[channel].sealing_key) for each in blocks)
    mass = sum_blocks(blocks, split_stripes(replica.schema.bounds, share.stripe_count))
    if len(replica.base):
        mass -= np.multiply(replica.base, to_float(share.weight_units), dtype=np.float64)
    return mass


def _is_repayment_due(notices: UpgradeState, author_id: int) -> bool:
    """Return whether the surplus weight covers the provisional weight of `author_id` and of all that announced earlier.

    So the divisor never falls below the joined weight of the upgraded peers, however many repay at once.
    """
    own_id = compute_id(author_id, JOIN_LABEL)
    if (own := notices.weights.get(own_id)) is None:
        return False
    balance_units = sum(
        each.surplus_units
        for key, each in notices.weights.items()
        if each.surplus_units > 0 or (each.announced_at, key) <= (own.announced_at, own_id)
    )
    return balance_units >= 0
