"""Disk format 4, which holds a `ShareState`."""

from collections.abc import Callable, Iterator
from dataclasses import dataclass, field, replace
from functools import partial

from pushsum.accounts.account import AccountSet
from pushsum.accounts.sums import MIN_NARROWED_SIZE, decode_mass, encode_mass, widen_mass
from pushsum.accounts.value_grid import decode_branch_values, encode_branch_values
from pushsum.base.arrays import Array, Bounds, Buffer
from pushsum.codec.fixed_point import MAX_MAGNITUDE
from pushsum.core.state import ShareRecord, ShareState, apply_record, estimate_replay_cost
from pushsum.errors import ProtocolError
from pushsum.serialization import DecodeError, Serializer
from pushsum.storage.state_format import BlobEncoders, BlobLoader, Payload, StateFormat
from pushsum.tensors.arithmetic import compute_max_magnitude


@dataclass(frozen=True, slots=True)
class _Snapshot:
    # Its branches and its remainders of steps have no values.
    state: ShareState
    # Those values, from `encode_branch_values`, in the order of `_map_values`.
    coded_values: list[Buffer]
    # From `encode_mass`, in the order of `_map_values`. Empty stands for the mass in `state`.
    coded_masses: list[Buffer] = field(default_factory=list)


class _SnapshotSerializer(Serializer[ShareState]):
    """Codes the trained values, the remainders of steps and the large masses of accounts, which lie on grids."""

    def __init__(self) -> None:
        self._serializer: Serializer[_Snapshot] = Serializer(_Snapshot)

    def encode(self, value: ShareState) -> list[Buffer]:
        coded: list[Buffer] = []
        coded_masses: list[Buffer] = []

        def extract_values(values: Array, bounds: Bounds) -> Array:
            coded.append(encode_branch_values(values, bounds) if len(values) else b"")
            return values[:0]

        def extract_mass(bounds: Bounds, mass: Array) -> Array:
            is_coded = len(mass) >= MIN_NARROWED_SIZE and compute_max_magnitude(mass) <= MAX_MAGNITUDE
            coded_masses.append(encode_mass(widen_mass(mass), bounds) if is_coded else b"")
            return mass[:0] if is_coded else mass

        state = _map_values(value, extract_values, extract_mass)
        return self._serializer.encode(_Snapshot(state, coded, coded_masses if any(coded_masses) else []))

    def decode_ranges(self, read: Callable[[int, int], Buffer], total_size: int) -> ShareState:
        snapshot = self._serializer.decode_ranges(read, total_size)

        def restore_values(empty: Array, bounds: Bounds) -> Array:
            data = snapshot.coded_values.pop(0)
            return decode_branch_values(data, bounds, empty.dtype) if len(data) else empty

        def restore_mass(bounds: Bounds, mass: Array) -> Array:
            data = snapshot.coded_masses.pop(0) if snapshot.coded_masses else b""
            return decode_mass(data, bounds).astype(mass.dtype, copy=False) if len(data) else mass

        try:
            return _map_values(snapshot.state, restore_values, restore_mass)
        except (ProtocolError, IndexError) as error:
            raise DecodeError(f"malformed coded values: {error}") from error


def _map_values(
    state: ShareState, convert: Callable[[Array, Bounds], Array], convert_mass: Callable[[Bounds, Array], Array]
) -> ShareState:
    """Return a shallow copy of `state`, with `convert` of branches and remainders, and `convert_mass` of accounts."""
    replica = state.replica
    accounts = [
        AccountSet(
            {
                key: account.convert_masses(partial(convert_mass, replica.stripes[index].bounds))
                for key, account in each.by_id.items()
            }
        )
        for index, each in enumerate(replica.accounts)
    ]
    progress = [
        replace(
            each,
            branches={
                key: replace(branch, values=convert(branch.values, replica.stripes[index].bounds))
                for key, branch in each.branches.items()
            },
        )
        for index, each in enumerate(replica.progress)
    ]
    step_logs = [
        replace(log, remainder=convert(log.remainder, replica.stripes[index].bounds))
        for index, log in enumerate(replica.step_logs)
    ]
    return replace(state, replica=replace(replica, accounts=accounts, progress=progress, step_logs=step_logs))


def _migrate_format(
    version: int, snapshot: Payload, batches: Iterator[Payload], load_blob: BlobLoader
) -> tuple[ShareState, BlobEncoders]:
    # Imported on demand: the old formats take a sixth of a peer's import time.
    from pushsum.storage.migrations.format3 import migrate_format3
    from pushsum.storage.migrations.migrate import migrate_format1, migrate_format2

    return {1: migrate_format1, 2: migrate_format2, 3: migrate_format3}[version](snapshot, batches, load_blob)


SHARE_FORMAT: StateFormat[ShareState, ShareRecord] = StateFormat(
    version=4,
    snapshot_serializer=_SnapshotSerializer(),
    batch_serializer=Serializer(list[ShareRecord]),
    apply_record=apply_record,
    estimate_replay_cost=estimate_replay_cost,
    verify_state=ShareState.verify,
    migrations={version: partial(_migrate_format, version) for version in (1, 2, 3)},
)
