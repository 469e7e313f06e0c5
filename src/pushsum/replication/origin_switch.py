"""Decides between two peers whose progress has incompatible origins, once for the whole model.

A request for a branch that may have another origin carries the caller's `OriginClaim`. If that conflicts with the
callee's in any stripe, the two exchange no steps in any stripe:

| The verdict is for | The callee replies with | The caller |
|---|---|---|
| the callee | its branches of all stripes | replaces all of its own, in one batch of records |
| the caller | its heads | ignores those, since the callee will ask in turn |

So no branch is lost before its holder has a whole model that outranks it. See journal/bugs/W283-second-origin.md.
"""

import math
from collections.abc import Iterable, Sequence
from functools import reduce
from operator import xor

import numpy as np

from pushsum.accounts.branches import Branch, BranchHead, BranchHeader, ChainTotal
from pushsum.accounts.first_blocks import has_model
from pushsum.accounts.manifest import Manifest
from pushsum.accounts.origins import OriginClaim, are_compatible
from pushsum.accounts.records import BranchInstalled
from pushsum.accounts.sums import Heights
from pushsum.accounts.version import Version
from pushsum.errors import ProtocolError
from pushsum.roster.context import Context

# The callee may have gained steps since a verdict, so the caller then asks again.
_VERDICT_ROUNDS = 4


class OriginSwitch:
    """All stripes share one."""

    def __init__(self, context: Context) -> None:
        self._context = context
        # The stripe whose open request may be answered with the whole model.
        self._downloading_index: int | None = None
        # The chains of outranked peers, and the time until which they are ignored.
        self._ignored_ids: set[int] = set()
        self._ignored_until = -math.inf
        # Those of the replaced branches. One may return at an earlier height, which this run must not write again.
        self.dropped_chain_ids: set[int] = set()
        # `OriginClaim.seen_step_count`.
        self._seen_step_count = 0

    def remove_ignored(self, heads: Heights) -> Heights:
        if self._ignored_ids and self._context.clock.is_due(self._ignored_until):
            self._ignored_ids = set()
        return (
            {key: each for key, each in heads.items() if key not in self._ignored_ids} if self._ignored_ids else heads
        )

    def ignore_heads(self, heads: Heights) -> None:
        clock = self._context.clock
        if not self._ignored_ids:
            self._ignored_until = clock.now + _VERDICT_ROUNDS * clock.period_s
        self._ignored_ids |= heads.keys()

    def has_unknown_chain(self, stripe_index: int, chain_ids: Iterable[int]) -> bool:
        """Return whether this peer has a branch of the stripe, and none with any block of one of those chains."""
        branches = self._context.state.progress[stripe_index].branches.values()
        return bool(branches) and any(all(key not in each.header.totals for each in branches) for key in chain_ids)

    def build_request_claim(self, stripe_index: int, versions: dict[int, Version]) -> OriginClaim | None:
        """Return the claim for a request to a neighbor with `versions`, unless it cannot have another origin."""
        is_needed = any(self.has_unknown_chain(index, each.heads) for index, each in versions.items())
        return self.build_claim(stripe_index) if is_needed else None

    def build_claim(self, stripe_index: int) -> OriginClaim:
        """Only the origin of `stripe_index` keeps the sketches of all stripes, which take 1 to 2 kB."""
        progress = self._context.state.progress
        origins = tuple(
            each.origin if index == stripe_index or each.origin is None else each.origin.select_stripe(index)
            for index, each in enumerate(progress)
        )
        trained = [each.origin for each in progress if each.origin is not None and each.manifest]
        first_step = min((each.first_step for each in trained), default=(0, 0))
        digest = reduce(xor, (each.digest for each in trained), 0)
        author_ids = np.concatenate([np.array(each.manifest.list_author_ids(), np.uint64) for each in progress])
        common_count = int(np.unique(author_ids, return_counts=True)[1].max(initial=0))
        step_count = min(each.step_count for each in progress)
        return OriginClaim(origins, first_step, digest, step_count, common_count, self._seen_step_count)

    def record_conflict(self, own_claim: OriginClaim, other_claim: OriginClaim) -> None:
        self._seen_step_count = own_claim.find_max_step_count(other_claim)

    def is_conflict(self, stripe_index: int, header: BranchHeader) -> bool:
        """Return whether the branch with `header` must wait for a verdict. The request for it had no claim."""
        is_compatible = are_compatible(self._context.state.progress[stripe_index].origin, header.origin)
        return not is_compatible and self.has_unknown_chain(stripe_index, [header.head.chain_id])

    def try_reserve_download(self, stripe_index: int) -> bool:
        if self._downloading_index is None:
            self._downloading_index = stripe_index
        return self._downloading_index == stripe_index

    def release_download(self, stripe_index: int) -> None:
        if self._downloading_index == stripe_index:
            self._downloading_index = None

    def list_model_branches(self) -> list[list[Branch]]:
        """Return the branches of each stripe. One that has not trained first gets a branch of its joined models."""
        context, state = self._context, self._context.state
        for index, progress in enumerate(state.progress):
            if not progress.branches and has_model(state, index):
                head = BranchHead(context.rng.getrandbits(63), 1, context.incarnation)
                header = BranchHeader(head, {head.chain_id: ChainTotal(1)}, Manifest())
                context.save_record(BranchInstalled(index, header, b""))
        return [list(each.branches.values()) for each in state.progress]

    def install_model(
        self, stripe_index: int, claim: OriginClaim, headers: Sequence[Sequence[BranchHeader]], payloads: list[bytes]
    ) -> None:
        """Replace the progress by the callee's, unless this peer's has changed the verdict since its request."""
        state, own_claim = self._context.state, self.build_claim(stripe_index)
        if len(headers) != len(state.stripes) or len(payloads) != sum(map(len, headers)):
            raise ProtocolError(f"a model must have {len(state.stripes)} stripes, and a payload for each branch")
        if not claim.conflicts_with(own_claim):
            return
        self.record_conflict(own_claim, claim)
        if not claim.outranks(own_claim):
            return
        remaining, self._ignored_ids = iter(payloads), set()
        for index, stripe_headers in enumerate(headers):
            for branch in state.progress[index].branches.values():
                self.dropped_chain_ids |= branch.header.totals.keys()
            for position, header in enumerate(stripe_headers):
                self._context.save_record(BranchInstalled(index, header, next(remaining), is_replacement=not position))
        self._context.counters["branches_received"] += len(payloads)
