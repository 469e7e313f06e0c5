"""The program of a peer process: it runs peers, and the requests that arrive on its control socket.

A request is one connection: a pickled `(function, arguments)`, answered with a pickled `(result, exception)`. Only
the cluster that started the process uses the socket, which is in an owner-only directory. Exchanges, updates and
estimates never cross it, except when a probe asks for them.
"""

import asyncio
import contextlib
import logging
import pickle
import signal
import socket
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import Any

from pushsum.base.escaping import escape_library_logs
from pushsum.cluster.partition import BlockedPeers, format_peer_name
from pushsum.errors import PeerUnavailableError, PushsumError
from pushsum.peer.config import PeerConfig
from pushsum.peer.driver import PeerDriver
from pushsum.peer.process import serve_driver

_LOGGER = logging.getLogger(__name__)


class PeerHost:
    """The peers of one process."""

    def __init__(self, is_shared: bool) -> None:
        self._is_shared = is_shared
        self._drivers: dict[int, PeerDriver] = {}
        self._tasks: dict[int, asyncio.Task[None]] = {}
        self._stop_requested = asyncio.Event()

    async def open_peer(self, index: int, config: PeerConfig, socket_path: Path) -> None:
        """Return once the peer has saved its join or recovered, and serves its API on `socket_path`."""
        self._drivers[index] = driver = await PeerDriver.open(config)
        ready: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        self._tasks[index] = asyncio.create_task(self._serve_peer(index, driver, socket_path, ready))
        await ready

    async def close_peer(self, index: int) -> None:
        """Stop one peer with no handover."""
        if task := self._tasks.get(index):
            task.cancel()
            await asyncio.wait([task])

    async def set_partition(self, isolated_names: frozenset[str]) -> None:
        for index, driver in self._drivers.items():
            driver.set_blocked_peers(BlockedPeers(format_peer_name(index), isolated_names))

    async def run_probe(self, index: int, probe: Callable[..., Awaitable[Any]], *arguments: Any) -> Any:
        if index not in self._drivers:
            raise PeerUnavailableError(f"peer {index} is not running")
        return await probe(self._drivers[index], index, *arguments)

    async def _serve_peer(self, index: int, driver: PeerDriver, socket_path: Path, ready: asyncio.Future[None]) -> None:
        try:
            await serve_driver(driver, socket_path, on_ready=lambda: ready.set_result(None))
        except Exception as error:
            _LOGGER.error("peer %d stopped: %s", index, error, exc_info=not isinstance(error, PushsumError))
            if not ready.done():
                ready.set_exception(error)
        finally:
            del self._drivers[index], self._tasks[index]
            if not self._is_shared:
                self._stop_requested.set()

    async def _answer_request(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        # The cluster stops waiting for a process that is paused, so the connection may be gone.
        with contextlib.suppress(ConnectionError, asyncio.CancelledError), contextlib.closing(writer):
            reply: tuple[Any, Exception | None]
            try:
                function, arguments = pickle.loads(await reader.read())
                reply = await function(self, *arguments), None
            except Exception as error:
                reply = None, error
                if not isinstance(error, PushsumError):
                    _LOGGER.exception("a control request failed")
            writer.write(pickle.dumps(reply))
            await writer.drain()

    async def serve_requests(self, listener: socket.socket) -> None:
        asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, self._stop_requested.set)
        await asyncio.start_unix_server(self._answer_request, sock=listener, backlog=socket.SOMAXCONN)
        await self._stop_requested.wait()
        await asyncio.gather(*(self.close_peer(index) for index in list(self._tasks)))
        # The loop closes its wakeup descriptor before it removes handlers; a SIGTERM in between would log an error.
        asyncio.get_running_loop().remove_signal_handler(signal.SIGTERM)


def run_host(listener: socket.socket, is_shared: bool) -> None:
    """Serve `listener` until SIGTERM or, unless `is_shared`, until the process's one peer stops."""
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(levelname)s %(name)s: %(message)s")
    escape_library_logs()
    asyncio.run(PeerHost(is_shared).serve_requests(listener))
