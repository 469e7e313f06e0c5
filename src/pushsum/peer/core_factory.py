"""Opens a store and creates its core. A real peer and the simulator both start in this order:

store = open_store(files)
if (state := store.recover()) is None:
    store.create(state := create_state(swarm_id, ...))
core = create_core(state, settings, store, ...)
"""

import random
from dataclasses import replace

from pushsum.accounts.state import create_state as create_replica
from pushsum.base.arrays import Array
from pushsum.base.weights import to_units
from pushsum.core.share_core import ShareCore
from pushsum.core.state import PendingJoin, ShareRecord, ShareState
from pushsum.overlay.effects import Archive
from pushsum.overlay.overlay import OverlayConfig
from pushsum.settings import SwarmSettings
from pushsum.storage.files import FileSystem
from pushsum.storage.share_format import SHARE_FORMAT
from pushsum.storage.store import SnapshotPolicy, Store, read_state
from pushsum.tensors.schema import TensorSchema


def open_store(files: FileSystem, policy: SnapshotPolicy | None = None) -> Store[ShareState, ShareRecord]:
    """Lock `files`."""
    return Store(files, SHARE_FORMAT, policy)


def read_saved_state(files: FileSystem) -> ShareState:
    """Return the saved state, without locking or writing anything."""
    return read_state(files, SHARE_FORMAT)


def create_state(
    swarm_id: str,
    schema: TensorSchema,
    model: Array,
    weight: float,
    *,
    adopt: bool,
    rng: random.Random,
) -> ShareState:
    """Return the state of a new peer that joins with the flat `model`, or with the swarm's estimate if `adopt`."""
    return ShareState(
        swarm_id, create_replica(schema, rng.getrandbits(63), to_units(weight)), PendingJoin(model, adopt)
    )


def create_core(
    state: ShareState,
    settings: SwarmSettings,
    archive: Archive,
    config: OverlayConfig,
    *,
    rng: random.Random,
    now: float,
    wall_time: float,
    settings_version: int = 0,
    has_budget: bool = False,
) -> ShareCore:
    """Start a new run on `state`, which must be durable."""
    return ShareCore(
        state,
        settings,
        archive,
        replace(config, has_budget=has_budget),
        rng=rng,
        now=now,
        wall_time=wall_time,
        settings_version=settings_version,
        has_budget=has_budget,
    )
