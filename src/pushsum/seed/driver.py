"""Runs a `SeedCore` on the event loop, with the transport and the batch loop of an ordinary peer."""

import asyncio
import contextlib
import logging
import os
import random
from collections.abc import AsyncIterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from pushsum.base.private_files import write_private_file
from pushsum.errors import InvalidInputError
from pushsum.identity.credentials import AUTHORITY_FILE_NAME, load_credentials
from pushsum.identity.document_store import DocumentStore
from pushsum.network.transport import Transport
from pushsum.overlay.effects import Effects
from pushsum.overlay.overlay import OverlayConfig
from pushsum.peer import startup
from pushsum.peer.batch import BatchProcessor
from pushsum.peer.batch_encoder import BatchEncoder
from pushsum.peer.batch_loop import BatchLoop
from pushsum.peer.config import check_seeds
from pushsum.peer.system_clock import read_clock
from pushsum.peer.worker import Worker
from pushsum.seed.core import SeedCore
from pushsum.storage.files import LocalDirectory
from pushsum.storage.store import STATE_NAME
from pushsum.wire.messages import MAX_SCALAR_MESSAGE_SIZE_BYTES
from pushsum.wire.messages.connection import Stage

_STAGE_FILE_NAMES = {Stage.JOINED: "member.seen", Stage.TRAINED: "training.seen"}
_logger = logging.getLogger(__name__)


@dataclass(frozen=True, slots=True)
class RunningSeed:
    address: str
    _core: SeedCore
    _transport: Transport
    _batches: BatchLoop

    def get_status(self) -> dict[str, int]:
        """Return the current connections and relays, and the counters of this run."""
        connections = self._core.overlay.connections
        gauges = {"connection_count": len(connections), "relay_count": connections.relay_count}
        return gauges | dict(+self._core.counters) | self._transport.counters

    async def wait_closed(self) -> None:
        """Raise the error that stops the seed."""
        await self._batches.wait_closed()


@contextlib.asynccontextmanager
async def run_seed(
    data_directory: Path,
    credentials: str | os.PathLike[str],
    *,
    listen: str,
    advertise: str | None = None,
    seeds: Sequence[str] = (),
    relay_bytes_per_s: float | None = None,
) -> AsyncIterator[RunningSeed]:
    """Serve on `listen` within the context. `seeds` are other dedicated seeds; None relays without a limit."""
    check_seeds(seeds)
    own_credentials = load_credentials(credentials)
    for name in (AUTHORITY_FILE_NAME, STATE_NAME):
        if os.path.exists(data_directory / name):
            raise InvalidInputError(f"data directory {data_directory} contains {name}; pass a new directory for a seed")
    async with contextlib.AsyncExitStack() as resources:
        (directory := LocalDirectory(data_directory)).lock()
        resources.callback(directory.unlock)
        documents, store = DocumentStore(own_credentials, data_directory), _SeedStore(data_directory)
        listener = resources.enter_context(await startup.bind_listener(listen, data_directory))
        address, now = startup.get_advertised_address(advertise, listener), read_clock()
        config = OverlayConfig(address, tuple(seeds), None if advertise else startup.get_alternate_address(listener))
        core = SeedCore(
            own_credentials.swarm_id,
            documents.get_settings(),
            config,
            stage=store.read_stage(),
            rng=random.SystemRandom(),
            now=now,
        )
        wakeup = asyncio.Event()
        transport = Transport(
            own_credentials,
            max_frame_size_bytes=MAX_SCALAR_MESSAGE_SIZE_BYTES,
            on_event=wakeup.set,
            documents=documents,
            relay_bytes_per_s=relay_bytes_per_s,
            is_seed=True,
        )
        startup.save_port(listener, data_directory)
        transport.start_accepting(listener)
        # No batch of a seed blocks for long, so all run on the event loop.
        (worker := Worker()).stop_thread()
        processor: BatchProcessor[Any] = BatchProcessor(core, store, documents, 1.0, 0.0, now)
        batches = _SeedLoop(BatchEncoder(processor, 1.0, None), transport, worker, wakeup, lambda: asyncio.sleep(0))
        resources.push_async_callback(batches.close)
        yield RunningSeed(address, core, transport, batches)


class _SeedLoop(BatchLoop):
    def _update_limits(self) -> None:
        """A seed's limits depend on no model."""


class _SeedStore:
    def __init__(self, data_directory: Path) -> None:
        self._paths = {stage: data_directory.absolute() / name for stage, name in _STAGE_FILE_NAMES.items()}
        self._unsaved_stage: Stage | None = None

    def read_stage(self) -> Stage:
        return max((stage for stage, path in self._paths.items() if path.exists()), default=Stage.NEW)

    def save(self, effects: Effects[Stage], state: None) -> None:
        """Retry a failed write in each later call. A seed that stopped instead would forget the stage."""
        if (stage := max(effects.records, default=self._unsaved_stage)) is None:
            return
        try:
            write_private_file(self._paths[stage], [], overwrite=True)
        except InvalidInputError as error:
            if effects.records:
                _logger.error("%s; the seed keeps running, and retries the write", error)
            self._unsaved_stage = stage
        else:
            self._unsaved_stage = None
