"""Answers the catch-up requests for one stripe: with recent blocks if they suffice, and otherwise with whole states."""

import math
from dataclasses import replace
from functools import partial

from pushsum.accounts.account import Account, Block, Head
from pushsum.accounts.branches import Branch, BranchHead, StepBlock
from pushsum.accounts.origins import OriginClaim
from pushsum.accounts.sums import Heights, Lane
from pushsum.accounts.value_grid import encode_branch_values, estimate_branch_size_bytes
from pushsum.accounts.version import Version
from pushsum.replication.link import Link
from pushsum.replication.packed_models import ModelPacker
from pushsum.replication.recent_blocks import RecentBlocks, find_account_blocks, find_step_blocks
from pushsum.roster.context import Context
from pushsum.rpc.cache import ExpiringCache
from pushsum.rpc.calls import Request
from pushsum.wire.messages import calls
from pushsum.wire.messages.catch_up import CatchUpReply, CatchUpRequest, Origin
from pushsum.wire.messages.shares import CallBody

# A reply has no further account or branch once it has this many payloads. The caller then asks again.
_MAX_REPLY_PAYLOAD_COUNT = 32
_ACCOUNT_BYTES_PER_VALUE = 4
# The coded values of this many whole states are kept for further callers, for this long.
_MAX_ENCODING_COUNT = 2
_ENCODING_RETENTION_ROUNDS = 1


class ReplicaServer:
    def __init__(self, context: Context, link: Link, stripe_index: int) -> None:
        self._context = context
        self._uplink, self._origin_switch = link.uplink, link.origin_switch
        self._stripe = stripe = context.state.stripes[stripe_index]
        state = context.state
        self.recent_blocks = RecentBlocks[Block](
            _ACCOUNT_BYTES_PER_VALUE * stripe.size, lambda: state.accounts[stripe_index].final_header.manifest
        )
        self.recent_step_blocks = RecentBlocks[StepBlock](
            estimate_branch_size_bytes(state.schema, stripe), lambda: state.progress[stripe_index].manifest
        )
        self.packer = ModelPacker(stripe)
        # The first branch, if this run has built it from its own model.
        self.origin: Origin | None = None
        # The flag is whether the stripe has a branch, which removes the joined models from an account.
        self._encodings = ExpiringCache[tuple[Head | BranchHead, bool], list[bytes]](_MAX_ENCODING_COUNT, 0)

    def handle_request(self, request: Request[CallBody], body: CatchUpRequest) -> None:
        outranked_heads: Heights = {}
        if body.claim and (claim := self._origin_switch.build_claim(self._stripe.index)).conflicts_with(body.claim):
            self._origin_switch.record_conflict(claim, body.claim)
            if not body.claim.outranks(claim):
                self._send_model(request, body, claim)
                return
            outranked_heads = self._context.state.progress[self._stripe.index].heads
            # The accounts of a trained stripe lack the joined models, which a caller without a branch needs.
            is_trained = body.known.heads or not outranked_heads
            body = body if is_trained else replace(body, missing=Version())
        origin = self.origin if self.origin and not body.known.heads else None
        origin = origin if origin and origin.digest == body.origin_digest else None
        known = {origin.chain_id: 1} if origin else body.known.heads
        step_blocks, branches = ([], []) if outranked_heads else self._select_progress(body, known)
        blocks, accounts = self._select_accounts(body)
        has_rivals = not (blocks or accounts) and bool(accounts := self._select_rival(body))
        block_size_bytes = sum(len(data) for _, data in (*step_blocks, *blocks))
        is_large = bool(branches or accounts) or block_size_bytes > self._stripe.size // 4
        if is_large and (
            body.needs_small_reply or not self._uplink.try_admit(request.sender.peer_id, self._stripe.index)
        ):
            request.refuse()
            return
        payloads = [data for _, data in step_blocks] + [data for each in branches for data in self._encode_state(each)]
        payloads += [self.packer.pack_model(data) if each.lane is Lane.SHARED_MODEL else data for each, data in blocks]
        payloads += [data for each in accounts for data in self._encode_state(each)]
        reply = CatchUpReply(
            tuple(block for block, _ in step_blocks),
            tuple(each.header for each in branches),
            tuple(block for block, _ in blocks),
            tuple(each.build_header() for each in accounts),
            origin if step_blocks else None,
            has_rivals,
            outranked_heads,
        )
        self._send_reply(request, body, reply, payloads, is_large=is_large)

    def advance(self) -> None:
        self._uplink.advance()
        self._encodings.remove_expired(self._context.clock.now)

    def _send_model(self, request: Request[CallBody], body: CatchUpRequest, claim: OriginClaim) -> None:
        is_accepted = body.accepts_model and not body.needs_small_reply
        if not (is_accepted and self._uplink.try_admit(request.sender.peer_id, self._stripe.index)):
            request.refuse()
            return
        branches, stripes = self._origin_switch.list_model_branches(), self._context.state.stripes
        payloads = [
            encode_branch_values(branch.values, stripe.bounds)
            for stripe in stripes
            for branch in branches[stripe.index]
        ]
        headers = tuple(tuple(branch.header for branch in each) for each in branches)
        reply = CatchUpReply((), (), (), (), claim=claim, model_branches=headers)
        self._send_reply(request, body, reply, payloads, is_large=True)

    def _send_reply(
        self,
        request: Request[CallBody],
        body: CatchUpRequest,
        reply: CatchUpReply,
        payloads: list[bytes],
        *,
        is_large: bool,
    ) -> None:
        if is_large:
            self._uplink.record_download(request, is_caller_slow=body.is_slow)
        # A smaller download takes mostly round trips, in which the link is idle.
        if is_large and not body.is_slow and (size_bytes := sum(map(len, payloads))) > calls.CHUNK_SIZE_BYTES:
            self._uplink.queue_reply(partial(request.send_reply, reply, payloads), size_bytes)
        else:
            request.send_reply(reply, payloads)

    def _encode_state(self, state: Account | Branch) -> list[bytes]:
        clock, bounds = self._context.clock, self._stripe.bounds
        head = state.head if isinstance(state, Account) else state.header.head
        key = head, bool(self._context.state.progress[self._stripe.index].branches)
        if (payloads := self._encodings.get(key)) is None:
            if isinstance(state, Account):
                model, *masses = state.encode_payloads(bounds)
                payloads = [self.packer.pack_model(model), *masses]
            else:
                payloads = [encode_branch_values(state.values, bounds)]
            self._encodings.put(key, payloads, 0, clock.now + _ENCODING_RETENTION_ROUNDS * clock.period_s)
        return payloads

    def _select_progress(
        self, body: CatchUpRequest, known: Heights
    ) -> tuple[list[tuple[StepBlock, bytes]], list[Branch]]:
        """A caller without a branch always gets one, since the accounts in the reply then lack the joined models."""
        blocks: list[tuple[StepBlock, bytes]] = []
        branches: list[Branch] = []
        for chain_id, branch in self._context.state.progress[self._stripe.index].branches.items():
            if body.known.heads and not any(branch.header.has_block(*each) for each in body.missing.heads.items()):
                continue
            head = chain_id, branch.header.head.height
            chain = None if blocks else find_step_blocks(self.recent_step_blocks, head, known)
            # An empty chain stands for nothing only if the caller has the head itself, not just its values.
            if chain or (chain is not None and body.known.heads):
                blocks = chain
            elif len(branches) < _MAX_REPLY_PAYLOAD_COUNT:
                branches.append(branch)
        return blocks, branches

    def _select_accounts(self, body: CatchUpRequest) -> tuple[list[tuple[Block, bytes]], list[Account]]:
        """Return all that the caller lacks, heaviest first: one account may have the joins of another's updates."""
        blocks: list[tuple[Block, bytes]] = []
        accounts: list[Account] = []
        candidates = self._context.state.accounts[self._stripe.index].by_id.values() if body.missing.heights else ()
        for account in sorted(candidates, key=lambda each: -each.final.header.weight_units):
            if (head := account.head).height <= body.known.heights.get(head.account_id, 0):
                continue
            chain = find_account_blocks(self.recent_blocks, head.account_id, head.height, body.known.heights)
            if chain is None or body.needs_whole_accounts or self._is_smaller(account, chain, body):
                accounts.append(account)
            else:
                blocks += chain
            if len(blocks) + sum(1 + len(each.tentative) for each in accounts) >= _MAX_REPLY_PAYLOAD_COUNT:
                break
        return blocks, accounts

    def _select_rival(self, body: CatchUpRequest) -> list[Account]:
        rivals = self._context.state.rivals.get(self._stripe.index, {})
        return [rivals[key] for key in body.missing.rival_ids if key in rivals][:1]

    def _is_smaller(self, account: Account, chain: list[tuple[Block, bytes]], body: CatchUpRequest) -> bool:
        """Return whether `account` is less to download than `chain`.

        A caller has cached its shared models, and so does not download those.
        """
        account_id, sizes = account.head.account_id, [len(data) for _, data in chain]
        is_behind = body.missing.heights.get(account_id, 0) > body.known.heights.get(account_id, math.inf) + 1
        if not is_behind or sum(size > self._stripe.size // 4 for size in sizes) < 2:
            return False
        has_new_model = any(block.lane is Lane.SHARED_MODEL and data for block, data in chain)
        payloads = self._encode_state(account)[not has_new_model :]
        return sum(map(len, payloads)) + len(account.final.manifest.data) < sum(sizes)
