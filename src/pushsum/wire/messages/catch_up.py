"""The calls with which a replica fetches what it lacks."""

from dataclasses import dataclass, field

from pushsum.accounts.account import AccountHeader, Block
from pushsum.accounts.branches import BranchHeader, StepBlock
from pushsum.accounts.origins import OriginClaim
from pushsum.accounts.sums import Heights, Identifier
from pushsum.accounts.version import Version
from pushsum.base.constraints import StripeIndex


@dataclass(frozen=True, slots=True)
class CatchUpRequest:
    stripe_index: StripeIndex
    known: Version
    # The accounts and branches that the sender lacks. Their heights may be outdated.
    missing: Version
    # Whether the sender's blocks of an account are those of a fork.
    needs_whole_accounts: bool
    # If the sender lacks a first branch, the digest of its `ReplicaState.compute_origin`.
    origin_digest: Identifier = 0
    is_slow: bool = False
    # Whether the sender expects a cheaper source for a large reply, which is then refused.
    needs_small_reply: bool = False
    # Set if the receiver may have another origin. See `replication/origin_switch.py`.
    claim: OriginClaim | None = None
    # Whether the reply may be the whole model. Only one of the sender's open requests allows that.
    accepts_model: bool = False


@dataclass(frozen=True, slots=True)
class Origin:
    """A first branch, before any step. A peer that has the same model builds it without a download."""

    chain_id: Identifier
    writer_id: Identifier
    digest: Identifier


@dataclass(frozen=True, slots=True)
class CatchUpReply:
    """Its payloads follow its fields: the mass of each block, the values of each branch, the masses of each account."""

    step_blocks: tuple[StepBlock, ...]
    branches: tuple[BranchHeader, ...]
    blocks: tuple[Block, ...]
    accounts: tuple[AccountHeader, ...]
    # The parent of the first of `step_blocks`, if the request had its digest.
    origin: Origin | None = None
    # Whether `accounts` are rivals, which the sender does not count.
    has_rivals: bool = False
    # The sender's heads, if the request's claim conflicts with its own and outranks it.
    outranked_heads: Heights = field(default_factory=dict)
    # If the sender's own outranks that instead: its claim and the branches of each stripe, which have all payloads.
    claim: OriginClaim | None = None
    model_branches: tuple[tuple[BranchHeader, ...], ...] = ()
