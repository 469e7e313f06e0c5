"""Disk format 3, which holds a `ShareState`."""

from collections.abc import Callable
from dataclasses import dataclass, replace

from pushsum.accounts.value_grid import decode_branch_values, encode_branch_values
from pushsum.base.arrays import Array, Bounds, Buffer
from pushsum.core.state import ShareRecord, ShareState, apply_record, estimate_replay_cost
from pushsum.errors import ProtocolError
from pushsum.serialization import DecodeError, Serializer
from pushsum.storage.migrations.migrate import migrate_format1, migrate_format2
from pushsum.storage.state_format import StateFormat


@dataclass(frozen=True, slots=True)
class _Snapshot:
    # Its branches and its remainders of steps have no values.
    state: ShareState
    # Those values, from `encode_branch_values`, in the order of `_map_values`.
    coded_values: list[Buffer]


class _SnapshotSerializer(Serializer[ShareState]):
    """Codes the trained values and the remainders of steps, which are most of the snapshot of a large model."""

    def __init__(self) -> None:
        self._serializer: Serializer[_Snapshot] = Serializer(_Snapshot)

    def encode(self, value: ShareState) -> list[Buffer]:
        coded: list[Buffer] = []

        def extract_values(values: Array, bounds: Bounds) -> Array:
            coded.append(encode_branch_values(values, bounds) if len(values) else b"")
            return values[:0]

        return self._serializer.encode(_Snapshot(_map_values(value, extract_values), coded))

    def decode_ranges(self, read: Callable[[int, int], Buffer], total_size: int) -> ShareState:
        snapshot = self._serializer.decode_ranges(read, total_size)

        def restore_values(empty: Array, bounds: Bounds) -> Array:
            data = snapshot.coded_values.pop(0)
            return decode_branch_values(data, bounds, empty.dtype) if len(data) else empty

        try:
            return _map_values(snapshot.state, restore_values)
        except (ProtocolError, IndexError) as error:
            raise DecodeError(f"malformed trained values: {error}") from error


def _map_values(state: ShareState, convert: Callable[[Array, Bounds], Array]) -> ShareState:
    """Return a shallow copy of `state`, in which `convert` has replaced the values of branches and remainders."""
    replica = state.replica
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
    return replace(state, replica=replace(replica, progress=progress, step_logs=step_logs))


SHARE_FORMAT: StateFormat[ShareState, ShareRecord] = StateFormat(
    version=3,
    snapshot_serializer=_SnapshotSerializer(),
    batch_serializer=Serializer(list[ShareRecord]),
    apply_record=apply_record,
    estimate_replay_cost=estimate_replay_cost,
    verify_state=ShareState.verify,
    migrations={1: migrate_format1, 2: migrate_format2},
)
