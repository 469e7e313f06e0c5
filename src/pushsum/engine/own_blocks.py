"""The updates that count only in blocks which their author has written itself, and which no neighbor has yet.

They are not reported as published, since the loss of this one disk would lose them. The exception is a peer that is
alone, or whose neighbors are all in their first download, which may take long.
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

    def find_first_uncounted(self) -> int | None:
        """Return the lowest index of this disk's updates that its replica lacks."""
        state, index = self._context.state, self._stripe_index
        tolerance = self._context.settings.agreement_tolerance
        ranges = state.logs[index].list_missing_indexes(state.accounts[index].total.manifest, tolerance)
        return min(ranges)[0] if ranges else None

    def find_first_unreplicated(self) -> int | None:
        has_blocks = self._blocks and self._context.state.logs[self._stripe_index].unreplicated
        return min(each.first_index for each in self._blocks) if has_blocks else None

    def add_block(self, account_id: int, height: int, first_index: int | None) -> None:
        """Note a saved block of this peer. `first_index` is what `find_first_uncounted` returned before it."""
        if first_index is not None and first_index != self.find_first_uncounted():
            self._blocks.append(_OwnBlock(account_id, height, first_index))

    def advance(self, *, is_alone: bool) -> None:
        """Forget the blocks that a neighbor has reported. A slow one may never have the latest."""
        if not self._blocks:
            return
        state, index = self._context.state, self._stripe_index
        versions = [each.versions[index] for each in self._neighbors.linked if index in each.versions]
        if is_alone or not state.logs[index].unreplicated:
            self._blocks = []
        elif versions and not any(versions) and len(versions) == len(self._neighbors.linked):
            self._context.counters["blocks_published_alone"] += len(self._blocks)
            self._blocks = []
        for neighbor in self._neighbors.list_reporting() if self._blocks else ():
            heights, accounts = neighbor.versions.get(index, Version()).heights, state.accounts[index].by_id
            reached = [each for each in self._blocks if heights.get(each.account_id, 0) >= each.height]
            owned = (accounts[each.account_id] for each in reached if each.account_id in accounts)
            absorbed_ids = {key for account in owned for key in account.absorbed_ids}
            self._blocks = [
                each for each in self._blocks if each not in reached and each.account_id not in absorbed_ids
            ]
