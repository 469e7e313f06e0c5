"""What a directory does with its state once it has turned out to be a copy."""

from dataclasses import replace

from pushsum.accounts.author_log import EntryId
from pushsum.accounts.joins import JoinId, select_members
from pushsum.accounts.state import PossibleMove, ReplicaState
from pushsum.accounts.sums import UNKNOWN_ACCOUNT_ID, create_zero_mass

# `engine/moves.py` links to all members at once, and stays below `tuning.CROWDED_CONNECTION_COUNT`.
_MAX_MOVE_MEMBER_COUNT = 64


def replace_peer_id(
    state: ReplicaState, peer_id: int, first_label: int, *, drops_remainder: bool, move_account_id: int
) -> None:
    """See `records.PeerIdReplaced`."""
    old_id, was_forked = state.peer_id, state.is_forked
    join_entry_id = EntryId(state.join_id, 0, 1)
    state.has_join_entry |= old_id == state.join_id and (
        join_entry_id in state.logs[0].list_entry_ids() or join_entry_id.is_in(state.accounts[0].total.manifest)
    )
    state.move = _describe_move(state, move_account_id) if move_account_id else None
    slots = {move_account_id if state.move else UNKNOWN_ACCOUNT_ID: 1}
    state.peer_id, state.is_forked, state.is_join_shared = peer_id, False, True
    # The owners have it under `old_id`, and would count it twice.
    state.announced_step = None
    state.open_shares = {} if drops_remainder else state.open_shares
    if not state.has_joined:
        state.join_id = JoinId(peer_id)
    for index, log in enumerate(state.logs):
        doubted = log.add_slots(log.list_entry_ids(), slots)
        if drops_remainder and log.unsealed_indexes is None:
            doubted = replace(doubted.replace_unsealed_mass(create_zero_mass()), join_remainder=create_zero_mass())
        own_ids = [each.entry_id for each in log.entries if each.has_update and each.entry_id.author_id == old_id]
        if own_ids and not was_forked:
            doubted = replace(doubted, copied_id=own_ids[-1], copied_batch_update_count=log.batch_update_count)
        next_label = first_label + int(log.unsealed_indexes is not None)
        state.logs[index] = replace(doubted, sealed_label=first_label, next_label=next_label, gap_start=None)
        state.logs[index] = state.logs[index].clear_copy_doubts(state.accounts[index].final_header.manifest)
        state.step_logs[index] = replace(state.step_logs[index].drop_remainder(), issued_label=0, gap_stop=0)


def _describe_move(state: ReplicaState, account_id: int) -> PossibleMove | None:
    """Return None if there is nothing to take over from the original, or no way to confirm a move."""
    heights = tuple({key: each.heights[key] for key in each.list_owned_ids(state.peer_id)} for each in state.accounts)
    has_work = any(heights) or any(log.entries for log in state.logs)
    if not (has_work and 1 < state.join_totals.member_count <= _MAX_MOVE_MEMBER_COUNT):
        return None
    members = select_members(state.joins).items()
    witness_ids = tuple(join.peer_id or key for key, join in members if key != state.join_id)
    return PossibleMove(state.peer_id, account_id, heights, witness_ids)
