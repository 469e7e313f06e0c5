"""The updates and steps that count only in blocks which their author has written itself, and which no neighbor has yet.

They are not reported as published, since the loss of this one disk would lose them. Only the sole member is exempt.
"""

from typing import NamedTuple

from pushsum.accounts.version import Version
from pushsum.roster.context import Context
from pushsum.roster.neighbors import Neighbors


class _OwnBlock(NamedTuple):
    account_id: int
    height: int
    # The lowest update index that did not count before it.
    first_index: int


class OwnBlocks:
    def __init__(self, context: Context, neighbors: Neighbors, stripe_index: int) -> None:
        self._context = context
        self._neighbors = neighbors
        self._stripe_index = stripe_index
        log = context.state.logs[stripe_index]
        ranges = log.list_unfinished_indexes()
        self._blocks = [_OwnBlock(*each, min(ranges)[0]) for each in log.unreplicated.items() if ranges]
        # Each own step block that no neighbor has reported, by the index up to which it has all steps.
        self._step_blocks: dict[int, Version] = {}
        # The last step that is on another disk, or needs none.
        self._replicated_step_index = 0

    def find_first_uncounted(self) -> int | None:
        """Return the lowest index of this disk's updates that its replica lacks."""
        state, index = self._context.state, self._stripe_index
        tolerance = self._context.settings.agreement_tolerance
        ranges = state.logs[index].list_missing_indexes(state.accounts[index].total.manifest, tolerance)
        return min(ranges)[0] if ranges else None

    def find_first_unreplicated(self) -> int | None:
        """Return the lowest index of this disk's updates and steps that count on no other disk."""
        state, index = self._context.state, self._stripe_index
        indexes = [each.first_index for each in self._blocks] if state.logs[index].unreplicated else []
        if (steps := state.step_logs[index].unreplicated_indexes) and steps[1] > self._replicated_step_index:
            indexes.append(max(steps[0], self._replicated_step_index + 1))
        return min(indexes, default=None)

    def add_block(self, account_id: int, height: int, first_index: int | None) -> None:
        """Note a saved block of this peer. `first_index` is what `find_first_uncounted` returned before it."""
        if first_index is not None and first_index != self.find_first_uncounted():
            self._blocks.append(_OwnBlock(account_id, height, first_index))

    def advance(self, *, is_alone: bool) -> None:
        """Forget the blocks that a neighbor has reported. A slow one may never have the latest."""
        self._forget_step_blocks(is_alone=is_alone)
        state, index = self._context.state, self._stripe_index
        if is_alone or not state.logs[index].unreplicated:
            self._blocks = []
        if not self._blocks:
            return
        accounts, has_copy = state.accounts[index].by_id, self._neighbors.has_copy
        reached = [each for each in self._blocks if has_copy(index, Version({each.account_id: each.height}))]
        owned = (accounts[each.account_id] for each in reached if each.account_id in accounts)
        absorbed_ids = {key for account in owned for key in account.absorbed_ids}
        self._blocks = [each for each in self._blocks if each not in reached and each.account_id not in absorbed_ids]

    def _forget_step_blocks(self, *, is_alone: bool) -> None:
        log = self._context.state.step_logs[self._stripe_index]
        if log.unreplicated_indexes is None:
            self._step_blocks.clear()
            return
        # A lent step is published after later ones.
        published_index = min([log.unreplicated_indexes[1], *(each.update_indexes[0] - 1 for each in log.entries)])
        self._step_blocks.setdefault(published_index, Version(heads=log.unreplicated))
        for last_index, version in self._step_blocks.items():
            if is_alone or self._neighbors.has_copy(self._stripe_index, version):
                self._replicated_step_index = max(self._replicated_step_index, last_index)
        self._step_blocks = {key: each for key, each in self._step_blocks.items() if key > self._replicated_step_index}
