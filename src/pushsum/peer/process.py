"""A peer as a service: its driver and the local API on one event loop."""

import contextlib
import os
import socket
from collections.abc import Callable
from pathlib import Path

from pushsum.peer.api_server import ApiServer
from pushsum.peer.driver import PeerDriver
from pushsum.peer.http_server import serve_http
from pushsum.peer.unix_socket import open_unix_listener


async def serve_driver(
    driver: PeerDriver,
    socket_path: str | os.PathLike[str],
    *,
    metrics_listener: socket.socket | None = None,
    on_ready: Callable[[], None] | None = None,
) -> None:
    """Serve the local API until the driver closes or the task is cancelled, then close the driver.

    Raises the error that stopped the driver, if one did. `on_ready` is called once `socket_path` accepts connections.
    """
    api_server = ApiServer(driver)
    async with contextlib.AsyncExitStack() as stack:
        try:
            listener = stack.enter_context(open_unix_listener(Path(socket_path).absolute()))
            await stack.enter_async_context(serve_http(listener, api_server.routes))
            if metrics_listener:
                await stack.enter_async_context(serve_http(metrics_listener, api_server.metrics_routes))
            if on_ready:
                on_ready()
            await driver.wait_closed()
        finally:
            # Before the servers stop, so that waiting requests end with an error response.
            await driver.close()
