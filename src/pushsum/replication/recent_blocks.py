"""The latest blocks of one stripe, from which a neighbor that is slightly behind catches up."""

from collections.abc import Callable
from typing import Generic, TypeVar

from pushsum.accounts.account import Block
from pushsum.accounts.branches import StepBlock
from pushsum.accounts.manifest import Manifest
from pushsum.accounts.sums import Heights, Lane

B = TypeVar("B", Block, StepBlock)
_MAX_BLOCK_COUNT = 64


class RecentBlocks(Generic[B]):
    def __init__(self, values_size_bytes: int, get_manifest: Callable[[], Manifest]) -> None:
        """The arguments describe the whole account or branch, which replaces blocks of more than its size."""
        self._values_size_bytes = values_size_bytes
        self._get_manifest = get_manifest
        # By account or chain id and height, oldest first, each with its encoded mass.
        self.by_key: dict[tuple[int, int], tuple[B, bytes]] = {}

    def add_block(self, key: tuple[int, int], block: B, data: bytes) -> None:
        # On the wire, a manifest has about half of its size.
        state_size_bytes = self._values_size_bytes + len(self._get_manifest().data) // 2
        blocks, max_size_bytes = self.by_key, max(len(data), state_size_bytes)
        blocks[key] = block, data
        while len(blocks) > _MAX_BLOCK_COUNT or sum(len(each) for _, each in blocks.values()) > max_size_bytes:
            del blocks[next(iter(blocks))]


def drop_joined_models(recent: RecentBlocks[Block]) -> None:
    """Forget the blocks with joined models, which no longer count once the swarm has trained."""
    for key, (block, data) in list(recent.by_key.items()):
        if data and block.lane in (Lane.MODEL, Lane.SHARED_MODEL):
            del recent.by_key[key]


def find_account_blocks(
    recent: RecentBlocks[Block], account_id: int, height: int, known: Heights
) -> list[tuple[Block, bytes]] | None:
    """Return the blocks that take a replica from `known` to that height, or None if any is no longer kept."""
    blocks = []
    for each_height in range(known.get(account_id, 0) + 1, height + 1):
        if (entry := recent.by_key.get((account_id, each_height))) is None:
            return None
        for absorbed_id, absorbed_height in entry[0].absorbed.items():
            if (absorbed_blocks := find_account_blocks(recent, absorbed_id, absorbed_height, known)) is None:
                return None
            blocks += absorbed_blocks
        blocks.append(entry)
    return blocks


def find_step_blocks(
    recent: RecentBlocks[StepBlock], head: tuple[int, int], known: Heights
) -> list[tuple[StepBlock, bytes]] | None:
    """Return the blocks that take a replica with the heads `known` to `head`, or None if there are none."""
    needed, blocks, heads = {head}, [], set(known.items())
    for key, entry in reversed(recent.by_key.items()):
        if key in needed and key not in heads:
            needed.update(entry[0].parents.items())
            blocks.append((key, entry))
    # A block replaces its parents, so two blocks with one parent cannot both be applied.
    for key, (block, _) in reversed(blocks):
        if not heads.issuperset(block.parents.items()):
            return None
        heads = heads.difference(block.parents.items()) | {key}
    return [entry for _, entry in reversed(blocks)] if head in heads else None
