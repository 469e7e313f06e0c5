"""Rescues the entries that only the losing side of a fork has. See journal/fork-rescue.md.

An owner that uses its accounts after a restart keeps their sums as *fork points*: if its disk was restored, they are
what both sides have. A peer that drops an account with entries that it then lacks keeps it as a *rival*, and rivals are
replicated. The owner subtracts its points from a rival. The rest goes into a sum that is tentative for good, so it
never counts twice, even if an author retries or another copy of the disk rescues it too. A leaver passes the points
of its accounts to its successor.
"""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass, replace
from itertools import pairwise

import numpy as np

from pushsum.accounts.account import Account, AccountSet
from pushsum.accounts.author_log import AuthorLog
from pushsum.accounts.manifest import Manifest, unite_manifests, view_rows
from pushsum.accounts.parts import Part, decode_parts
from pushsum.accounts.sums import (
    UNKNOWN_ACCOUNT_ID,
    Identifier,
    Lane,
    SignedWeightUnits,
    Sum,
    SumHeader,
    WeightUnits,
    add_masses,
    compact_mass,
    decode_mass,
    encode_mass,
    widen_mass,
)
from pushsum.base.arrays import Bounds

# Authors doubt `UNKNOWN_ACCOUNT_ID` at height 1. No entry of theirs may share a rescued sum, since nobody retries the
# rescued entries if that entry makes it void.
_RESCUED_DOUBT_HEIGHT = 2


@dataclass(frozen=True, slots=True)
class ForkPoint:
    """A sum with coded masses. The values of its shared model are those of the rival's."""

    manifest: Manifest
    weight_units: SignedWeightUnits
    mass_data: bytes
    model_mass_data: bytes = b""
    shared_digest: Identifier = 0
    shared_weight_units: WeightUnits = 0
    # Whether it is a pending entry of this disk, which no other peer may see, and not the sum of an account.
    is_private: bool = False


def list_fork_points(accounts: AccountSet, log: AuthorLog, owner_id: int, bounds: Bounds) -> tuple[ForkPoint, ...]:
    """Return the sums of the accounts of `owner_id`, and the entries and remainders that both sides may add."""
    points = []
    for total in (accounts.by_id[key].final for key in accounts.list_owned_ids(owner_id)):
        data, model_data = (encode_mass(widen_mass(each), bounds) for each in (total.mass, total.model_mass))
        shared = (total.shared_model.digest, total.shared_model.weight_units) if total.shared_model else (0, 0)
        points.append(ForkPoint(_copy_manifest(total.manifest), total.header.weight_units, data, model_data, *shared))
    for entry in (*log.entries, *log.list_remainder_entries(accounts.remainders)):
        if entry.lane is Lane.UPDATE:
            data = bytes(bytearray(entry.data))
            points.append(ForkPoint(entry.entry_id.manifest, entry.weight_units, data, is_private=True))
    return tuple(points)


def copy_fork_point(point: ForkPoint, bounds: Bounds) -> ForkPoint:
    """Return another peer's `point` with buffers of its own, or raise ProtocolError if a mass does not decode."""
    data, model_data = (bytes(bytearray(each)) for each in (point.mass_data, point.model_mass_data))
    for each in (data, model_data):
        decode_mass(each, bounds)
    return replace(point, manifest=_copy_manifest(point.manifest), mass_data=data, model_mass_data=model_data)


def _copy_manifest(manifest: Manifest) -> Manifest:
    """A snapshot stores a shared buffer once, and must be the same after a replay."""
    return Manifest(bytes(bytearray(manifest.data)), bytes(bytearray(manifest.parts)))


def select_rivals(candidates: Iterable[Account], accounts: AccountSet) -> dict[int, Account]:
    """Return, by last block id, the `candidates` with a final entry that `accounts` and all larger candidates lack."""
    rivals: dict[int, Account] = {}
    for account in sorted(candidates, key=lambda each: each.head.block_id):
        manifest = account.final.manifest
        if not any(_contains(each, manifest) for each in (accounts.total.manifest, *_list_manifests(rivals))):
            rivals = {key: each for key, each in rivals.items() if not _contains(manifest, each.final.manifest)}
            rivals[account.head.block_id] = account
    return rivals


def _list_manifests(rivals: dict[int, Account]) -> list[Manifest]:
    return [each.final.manifest for each in rivals.values()]


def compute_rescued_sum(
    rival: Account, points: Sequence[ForkPoint], accounts: AccountSet, bounds: Bounds
) -> Sum | None:
    """Return the entries of `rival` that no final sum has, or None unless `points` add up to all the others."""
    final, total = accounts.final_header.manifest, rival.final
    common = [each for each in points if _contains(final, each.manifest) and _contains(total.manifest, each.manifest)]
    known, has_overlap = unite_manifests(each.manifest for each in common)
    if has_overlap or not known or (rest := _subtract_manifest(total.manifest, known)) is None:
        return None
    # Both sides give their own remainders the same labels.
    rest = _drop_authors(rest, {rival.head.account_id, *rival.absorbed_ids}, final)
    displaced = (each.manifest for each in accounts.viable_sums.values() if each.manifest.overlaps(rest))
    if not rest or rest.overlaps(final) or not all(_contains(rest, each) for each in displaced):
        return None
    mass, model_mass, shared = widen_mass(total.mass), widen_mass(total.model_mass), total.shared_model
    for point in common:
        mass = add_masses(mass, -decode_mass(point.mass_data, bounds))
        # A rival has no joined models once the swarm has trained.
        if rival.has_model_mass:
            model_mass = add_masses(model_mass, -decode_mass(point.model_mass_data, bounds))
            if point.shared_weight_units and (shared is None or shared.digest != point.shared_digest):
                return None
            shared = shared and replace(shared, weight_units=shared.weight_units - point.shared_weight_units)
    model_mass = add_masses(model_mass, shared.compute_mass()) if shared else model_mass
    weight_units = total.header.weight_units - sum(each.weight_units for each in common)
    doubts = {UNKNOWN_ACCOUNT_ID: _RESCUED_DOUBT_HEIGHT}
    header = SumHeader(rest, weight_units, doubts, total.header.author_weight_units, total.header.open_joins)
    return Sum(header, compact_mass(mass), compact_mass(model_mass))


def _contains(manifest: Manifest, other: Manifest) -> bool:
    return manifest | other == manifest


def _subtract_manifest(manifest: Manifest, other: Manifest) -> Manifest | None:
    """Return `manifest` without its subset `other`, or None if their parts have different ranges of labels."""
    missing = [each for part in decode_parts(manifest.parts) for each in other.list_missing_parts(part)]
    for author_id, start, stop in view_rows(manifest.data).tolist():
        cuts = {each for pair in other.touched.list_ranges(author_id) for each in pair if start < each < stop}
        cuts |= {each for pair in other.list_ranges(author_id) for each in pair if start < each < stop}
        for first, last in pairwise(sorted({start, stop, *cuts})):
            missing += other.list_missing_parts(Part(author_id, first, last))
    rest = Manifest.from_parts(missing)
    return rest if rest | other == manifest and not rest.overlaps(other) else None


def _drop_authors(manifest: Manifest, author_ids: set[int], final: Manifest) -> Manifest:
    """Return `manifest` without the labels of `author_ids` that `final` has."""
    rows = view_rows(manifest.data)
    is_selected = np.isin(rows[:, 0], np.array(sorted(author_ids), np.uint64))
    labels = (
        Part(key, each, each + 1) for key, start, stop in rows[is_selected].tolist() for each in range(start, stop)
    )
    kept = [each for each in labels if not final.count_labels(*each[:3])]
    return Manifest.from_parts([*kept, *decode_parts(manifest.parts)], rows[~is_selected].tobytes())
