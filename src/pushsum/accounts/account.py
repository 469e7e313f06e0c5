"""Accounts, the blocks that extend them, and the total of a stripe's accounts.

An account is a running sum that only its owner extends and that every peer replicates. Its final sum only grows, and is
disjoint from that of every other account. A retry whose first attempt may have counted elsewhere is in a tentative sum:

| A tentative sum that overlaps | Is | And its owner |
|---|---|---|
| a final sum | void | drops it |
| a counted tentative sum with a lower key | viable, not counted | drops it |
| only other viable sums | counted | keeps it |
| nothing | counted | makes it final once its doubts are decided |

All values are immutable, so a caller detects a change by identity.
"""

from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field, replace
from functools import cached_property, reduce
from typing import Annotated

from pushsum.accounts.increments import decode_increments, encode_increments
from pushsum.accounts.manifest import Manifest, unite_manifests
from pushsum.accounts.sums import (
    RESUMED_ACCOUNT_ID,
    Height,
    Heights,
    Identifier,
    Lane,
    SharedModel,
    Sum,
    SumHeader,
    WeightUnits,
    decode_mass,
    encode_mass,
    encode_values,
    narrow_mass,
    widen_mass,
)
from pushsum.base.arrays import Array, Bounds, Buffer, Float64Array
from pushsum.base.constraints import Range
from pushsum.errors import ProtocolError

TentativeKey = Annotated[int, Range(-(2**63), 2**63)]


class AccountForkError(ProtocolError):
    """Two copies of a disk have used one peer id without noticing each other."""


@dataclass(frozen=True, slots=True)
class Remainder:
    """What rounding has left of a block: its label, and its share of the error budget of `block_rounding`."""

    author_id: Identifier
    label: Annotated[int, Range(0, 2**62 - 2)]
    share: Annotated[float, Range(0, 1)]

    @property
    def manifest(self) -> Manifest:
        return Manifest.from_range(self.author_id, self.label, self.label + 1)


@dataclass(frozen=True, slots=True)
class Head:
    """An account's identity and last block."""

    account_id: Annotated[int, Range(1, 2**63 - 1)]
    owner_id: Identifier
    height: Height
    # Random, so that two blocks of one height differ.
    block_id: Identifier
    # The weight of the joins of earlier generations, as far as the owners knew them.
    carried_weight_units: WeightUnits = 0
    # By block id and oldest first, the remainders that the final sum lacks.
    remainders: dict[Identifier, Remainder] = field(default_factory=dict, hash=False)

    @property
    def checksum(self) -> int:
        """A short form of `block_id`, which is never 0."""
        return 1 + self.block_id % 999_999


@dataclass(frozen=True, slots=True)
class Block:
    """One increment of an account. Its operations apply in field order, and the mass of `added` travels beside it."""

    head: Head
    parent_id: Identifier
    absorbed: Heights = field(default_factory=dict)
    dropped_keys: tuple[TentativeKey, ...] = ()
    promoted_keys: tuple[TentativeKey, ...] = ()
    added: SumHeader = field(default_factory=SumHeader)
    # The tentative sum that takes `added`, if that has doubts.
    tentative_key: TentativeKey = 0
    lane: Lane = Lane.UPDATE
    # Further rows of `added.manifest`, relative to the account's final manifest. See `AccountSet.expand_block`.
    increments: bytes = b""
    # The last block of each account in `absorbed`. Both sides of a fork can have the same height.
    absorbed_block_ids: tuple[Identifier, ...] = ()


@dataclass(frozen=True, slots=True)
class AccountHeader:
    """An account without its masses, which travel beside it in the order of `Account.encode_payloads`."""

    head: Head
    final: SumHeader
    tentative: dict[TentativeKey, SumHeader]
    absorbed_ids: tuple[Identifier, ...]
    shared_weight_units: WeightUnits = 0

    @property
    def payload_count(self) -> int:
        return 1 + 2 * (1 + len(self.tentative))

    def build_empty_account(self) -> "Account":
        """Return the account without its masses."""
        tentative = {key: Sum(each) for key, each in self.tentative.items()}
        return Account(self.head, Sum(self.final), tentative, self.absorbed_ids)

    def attach_payloads(self, payloads: Sequence[Buffer], bounds: Bounds) -> "Account":
        if len(payloads) != self.payload_count:
            raise ProtocolError(f"an account must have {self.payload_count} payloads, got {len(payloads)}")
        masses = [decode_mass(data, bounds) for data in payloads[1:]]
        final, *others = map(Sum, (self.final, *self.tentative.values()), masses[::2], masses[1::2])
        if len(payloads[0]):
            final = replace(
                final, shared_model=SharedModel.from_bytes(payloads[0], bounds[-1], self.shared_weight_units)
            )
        return Account(self.head, final, dict(zip(self.tentative, others, strict=True)), self.absorbed_ids)


@dataclass(frozen=True, slots=True, eq=False)
class Account:
    head: Head
    # In an `AccountSet`, the masses of these sums may be float32; see `narrow_mass`.
    final: Sum = field(default_factory=Sum)
    tentative: dict[int, Sum] = field(default_factory=dict)
    # Kept forever, so that a returning peer's copy of an absorbed account is never added again.
    absorbed_ids: tuple[int, ...] = ()

    def list_masses(self) -> list[Float64Array]:
        return [mass for each in (self.final, *self.tentative.values()) for mass in (each.mass, each.model_mass)]

    def convert_masses(self, convert: Callable[[Array], Array]) -> "Account":
        final, *others = (each.convert_masses(convert) for each in (self.final, *self.tentative.values()))
        return replace(self, final=final, tentative=dict(zip(self.tentative, others, strict=True)))

    def encode_payloads(self, bounds: Bounds) -> list[bytes]:
        shared = self.final.shared_model
        return [
            encode_values(shared.values) if shared else b"",
            *(encode_mass(widen_mass(mass), bounds) for mass in self.list_masses()),
        ]

    @property
    def has_model_mass(self) -> bool:
        return self.final.shared_model is not None or any(map(len, self.list_masses()[1::2]))

    def drop_model_masses(self) -> "Account":
        final, *others = (Sum(each.header, each.mass) for each in (self.final, *self.tentative.values()))
        return replace(self, final=final, tentative=dict(zip(self.tentative, others, strict=True)))

    def build_header(self) -> AccountHeader:
        tentative = {key: each.header for key, each in self.tentative.items()}
        shared_units = self.final.shared_model.weight_units if self.final.shared_model else 0
        return AccountHeader(self.head, self.final.header, tentative, self.absorbed_ids, shared_units)


@dataclass(frozen=True, eq=False)
class AccountSet:
    """One peer's replica of all accounts of a stripe."""

    by_id: dict[int, Account] = field(default_factory=dict)

    @cached_property
    def heights(self) -> Heights:
        return {account_id: account.head.height for account_id, account in self.by_id.items()}

    @cached_property
    def _ids_by_owner(self) -> dict[int, list[int]]:
        ids: dict[int, list[int]] = {}
        for account_id, account in self.by_id.items():
            ids.setdefault(account.head.owner_id, []).append(account_id)
        return ids

    @cached_property
    def absorbed_ids(self) -> frozenset[int]:
        return frozenset(each for account in self.by_id.values() for each in account.absorbed_ids)

    @cached_property
    def remainders(self) -> dict[int, Remainder]:
        return {key: each for account in self.by_id.values() for key, each in account.head.remainders.items()}

    @cached_property
    def _final_union(self) -> tuple[Manifest, bool]:
        """The union of the final manifests, and whether any two overlap. `_extend_account` passes it on."""
        return unite_manifests(account.final.manifest for account in self.by_id.values())

    @cached_property
    def final_header(self) -> SumHeader:
        headers = (replace(account.final.header, manifest=Manifest()) for account in self.by_id.values())
        return replace(reduce(SumHeader.unite, headers, SumHeader()), manifest=self._final_union[0])

    @cached_property
    def viable_sums(self) -> dict[int, Sum]:
        """The tentative sums that may still become final, by ascending key."""
        sums = {key: each for account in self.by_id.values() for key, each in account.tentative.items()}
        return {key: sums[key] for key in sorted(sums) if not sums[key].manifest.overlaps(self.final_header.manifest)}

    @cached_property
    def _counted(self) -> tuple[SumHeader, tuple[int, ...]]:
        header, keys = self.final_header, []
        for key, tentative in self.viable_sums.items():
            if not tentative.manifest.overlaps(header.manifest):
                header += tentative.header
                keys.append(key)
        return header, tuple(keys)

    @property
    def total(self) -> SumHeader:
        """The manifest and weight of everything that counts in the estimate."""
        return self._counted[0]

    @property
    def counted_keys(self) -> tuple[int, ...]:
        return self._counted[1]

    def compute_total(self) -> Sum:
        return self.compute_narrow_total().convert_masses(widen_mass)

    def compute_narrow_total(self) -> Sum:
        """Return `total` with its masses, which may be float32. Equal replicas agree bit for bit."""
        sums = [self.by_id[account_id].final for account_id in sorted(self.by_id)]
        sums += [self.viable_sums[key] for key in self.counted_keys]
        return reduce(Sum.add_masses, sums, Sum(self.total))

    def drop_model_masses(self) -> "AccountSet":
        """Return the replica without the joined models, which no longer count once the swarm has trained."""
        if not any(account.has_model_mass for account in self.by_id.values()):
            return self
        return AccountSet({key: account.drop_model_masses() for key, account in self.by_id.items()})

    def find_shared_model(self, account_id: int, digest: int) -> SharedModel | None:
        """Return the model with `digest` if `account_id` has it, or has none and can take it from another account."""
        if (account := self.by_id.get(account_id)) is None:
            return None
        models = (
            each.final.shared_model for each in ([account] if account.final.shared_model else self.by_id.values())
        )
        return next((each for each in models if each and each.digest == digest), None)

    def has_duplicate_entry(self) -> bool:
        return self._final_union[1]

    def list_owned_ids(self, peer_id: int) -> list[int]:
        return sorted(self._ids_by_owner.get(peer_id, ()))

    def find_unreached(self, heights: Heights) -> Heights:
        """Return those of `heights` that this replica lacks: what to fetch, or the slots that are undecided."""
        own = self.heights
        return {key: each for key, each in heights.items() if own.get(key, 0) < each and key not in self.absorbed_ids}

    def find_tentative_holders(self, manifest: Manifest) -> Heights:
        """Return the accounts with a viable tentative sum that overlaps `manifest`."""
        keys = {key for key, each in self.viable_sums.items() if each.manifest.overlaps(manifest)}
        return {key: each.head.height for key, each in self.by_id.items() if not keys.isdisjoint(each.tentative)}

    def decide_tentative_sums(
        self, account_id: int, witnessed_round: float = 0, decided_ids: Iterable[int] = ()
    ) -> tuple[tuple[int, ...], tuple[int, ...]]:
        """Return the keys that the owner of `account_id` must drop, and those that it may make final.

        A doubt about `RESUMED_ACCOUNT_ID` is decided if it ends no later than `witnessed_round`. A prediction can
        take those about `decided_ids` for decided too.
        """
        dropped_keys, promoted_keys, ignored_ids = [], [], {account_id, *decided_ids}
        for key, tentative in self.by_id[account_id].tentative.items():
            # The owner checks each later addition against its own account, so a slot of that is no obstacle.
            doubts = self.find_unreached(tentative.header.doubts)
            is_decided = doubts.pop(RESUMED_ACCOUNT_ID, 0) <= witnessed_round and doubts.keys() <= ignored_ids
            rivals = (each for other_key, each in self.viable_sums.items() if other_key != key)
            if key not in self.counted_keys:
                dropped_keys.append(key)
            elif is_decided and not any(each.manifest.overlaps(tentative.manifest) for each in rivals):
                promoted_keys.append(key)
        return tuple(dropped_keys), tuple(promoted_keys)

    def can_apply(self, block: Block) -> bool:
        """Return whether `block` is the next one of its account, and all that it absorbs is here."""
        account_id, heights = block.head.account_id, self.heights
        is_next = heights.get(account_id, 0) == block.head.height - 1 and account_id not in self.absorbed_ids
        return is_next and all(key != account_id and heights.get(key) == each for key, each in block.absorbed.items())

    def check_absorbed_accounts(self, block: Block) -> None:
        """Raise AccountForkError if `block` absorbs an account of which this replica has other or later blocks."""
        for (key, height), block_id in zip(block.absorbed.items(), block.absorbed_block_ids, strict=False):
            head = self.by_id[key].head if key in self.by_id else None
            if head is not None and head.height >= height and head.block_id != block_id:
                raise AccountForkError(f"height {height} of account {key:x} is absorbed without this peer's blocks")

    def find_containing_account(self, header: AccountHeader) -> Account | None:
        """Return an account that has all final entries of `header` and more, but that `header` would replace."""
        rival, replaced_ids = header.build_empty_account(), {header.head.account_id, *header.absorbed_ids}
        for key, account in self.by_id.items():
            if key in replaced_ids or (header.absorbed_ids and _is_superseded(account, rival)):
                own, other = account.final.manifest, header.final.manifest
                is_lighter = account.final.header.weight_units < header.final.weight_units
                if own != other and own | other == own and not is_lighter:
                    return account
        return None

    def rename_account(self, account_id: int, new_id: int) -> "AccountSet":
        """Return the replica in which the new account `new_id`, of the same owner, has absorbed `account_id`."""
        old = self.by_id[account_id]
        head = replace(old.head, account_id=new_id, height=1)
        others = {key: each for key, each in self.by_id.items() if key != account_id}
        return AccountSet(others | {new_id: replace(old, head=head, absorbed_ids=(*old.absorbed_ids, account_id))})

    def compress_block(self, block: Block) -> Block:
        """Return the form in which the next block of an account is saved and sent."""
        if (previous := self.by_id.get(block.head.account_id)) is None:
            return block
        rest, increments = encode_increments(block.added.manifest, previous.final.manifest)
        return replace(block, added=replace(block.added, manifest=rest), increments=increments)

    def expand_block(self, block: Block) -> Block:
        """Invert `compress_block`, unless `block` follows another parent, for which `apply_block` refuses it."""
        previous = self.by_id.get(block.head.account_id)
        if not block.increments or (previous is not None and previous.head.block_id != block.parent_id):
            return block
        parent = previous.final.manifest if previous else Manifest()
        manifest = decode_increments(block.added.manifest, block.increments, parent)
        return replace(block, added=replace(block.added, manifest=manifest), increments=b"")

    def apply_block(self, block: Block, mass: Float64Array | SharedModel, *, is_own: bool = False) -> "AccountSet":
        """Return the replica after `block`, or raise ProtocolError if that would break an invariant."""
        head, name = block.head, f"block {block.head.height} of account {block.head.account_id:x}"
        if not self.can_apply(block):
            raise ProtocolError(f"{name} does not follow the heights {self.heights}")
        previous = self.by_id.get(head.account_id) or Account(Head(head.account_id, head.owner_id, 0, 0))
        if previous.head.block_id != block.parent_id:
            raise AccountForkError(f"{name} follows another block than this peer's")
        final, tentative, absorbed_ids = previous.final, dict(previous.tentative), previous.absorbed_ids
        for other in map(self.by_id.__getitem__, block.absorbed):
            final = replace(final.add_masses(other.final), header=final.header.unite(other.final.header))
            tentative |= other.tentative
            absorbed_ids += (*other.absorbed_ids, other.head.account_id)
        decided_keys = block.dropped_keys + block.promoted_keys
        if len(tentative.keys() & decided_keys) != len(decided_keys):
            raise ProtocolError(f"{name} decides the tentative sums {decided_keys}, but has {tuple(tentative)}")
        for key in block.promoted_keys:
            final = _add_disjoint(final, tentative[key].clear_doubts(), name)
        tentative = {key: each for key, each in tentative.items() if key not in decided_keys}
        added = _build_added_sum(block, mass, final, name)
        if block.added.doubts:
            tentative[block.tentative_key] = _add_disjoint(tentative.get(block.tentative_key, Sum()), added, name)
        else:
            final = _add_disjoint(final, added, name)
        if final.header.open_joins:
            final = replace(final, header=replace(final.header, open_joins=final.header.find_missing_joins()))
        account = Account(head, final, tentative, absorbed_ids)
        if len(self.by_id) > 1 and not (block.absorbed or block.promoted_keys):
            growth = Manifest() if block.added.doubts else block.added.manifest
            if (extended := self._extend_account(account, growth)) is not None:
                return extended
        return self.install_account(account, is_own=is_own)

    def install_account(self, account: Account, *, is_own: bool = False) -> "AccountSet":
        """Return the replica with `account` in place of its older state, and of the accounts that it has absorbed."""
        account_id = account.head.account_id
        if not self.find_unreached({account_id: account.head.height}):
            raise ProtocolError(f"height {account.head.height} of account {account_id:x} is not newer than this peer's")
        replaced_ids = {account_id, *account.absorbed_ids}
        others = {key: each for key, each in self.by_id.items() if key not in replaced_ids}
        rest = self if len(others) == len(self.by_id) else AccountSet(others)
        if (extended := rest._extend_account(account, account.final.manifest)) is not None:
            return extended
        for other in others.values():
            if not is_own and _is_superseded(account, other):
                raise AccountForkError(
                    f"account {account_id:x} is a fork or a part of account {other.head.account_id:x}"
                )
        others = {key: each for key, each in others.items() if not _is_superseded(each, account)}
        return AccountSet(others | {account_id: account.convert_masses(narrow_mass)})

    def _extend_account(self, account: Account, growth: Manifest) -> "AccountSet | None":
        """Return the replica with `account`, which adds the final entries `growth`, or None if any accounts overlap.

        This takes one pass over the manifests, however many accounts destroyed owners have left.
        """
        union, has_overlap = self._final_union
        if has_overlap or union.overlaps(growth):
            return None
        account_id = account.head.account_id
        others = {key: each for key, each in self.by_id.items() if key != account_id}
        extended = AccountSet(others | {account_id: account.convert_masses(narrow_mass)})
        vars(extended)["_final_union"] = union | growth, False
        return extended


def _is_superseded(account: Account, other: Account) -> bool:
    """Return whether all peers drop `account` for `other`, after an unnoticed copy of a disk has made them overlap.

    If both have absorbed the same account, the heavier stays. Otherwise they share only that disk's entries, and both
    stay unless one has nothing else. Counting those twice harms less than losing one side of a partition.
    """
    manifest, other_manifest = account.final.manifest, other.final.manifest
    if not manifest.overlaps(other_manifest):
        return False
    is_younger = account.head.account_id > other.head.account_id
    if not set(account.absorbed_ids).isdisjoint(other.absorbed_ids):
        difference = other.final.header.weight_units - account.final.header.weight_units
        return difference > 0 if difference else is_younger
    is_part = not account.tentative and manifest | other_manifest == other_manifest
    return is_part and (is_younger or manifest != other_manifest)


def _build_added_sum(block: Block, mass: Float64Array | SharedModel, final: Sum, block_name: str) -> Sum:
    """Return what `block` adds to an account with the sum `final`. A shared model defaults to that of `final`."""
    if not block.added.manifest and (isinstance(mass, SharedModel) or len(mass) or block.added.weight_units):
        raise ProtocolError(f"{block_name} has mass or weight, but an empty manifest")
    if block.lane in (Lane.MODEL, Lane.UPDATE) and not isinstance(mass, SharedModel):
        return Sum.from_lane(block.added, block.lane, mass)
    if block.lane is not Lane.SHARED_MODEL or block.added.doubts or block.added.weight_units < 0:
        raise ProtocolError(f"{block_name} cannot add this sum in the lane {block.lane.name}")
    shared = mass if isinstance(mass, SharedModel) else final.shared_model
    return Sum(block.added, shared_model=shared and replace(shared, weight_units=block.added.weight_units))


def _add_disjoint(first: Sum, second: Sum, block_name: str) -> Sum:
    if first.manifest.overlaps(second.manifest):
        raise ProtocolError(f"{block_name} adds entries that its account already has")
    return first + second
