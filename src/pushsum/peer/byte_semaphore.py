"""A limit on the memory that concurrent tasks hold."""

import asyncio
import contextlib
from collections.abc import AsyncIterator


class ByteSemaphore:
    """A semaphore that counts bytes."""

    def __init__(self, size_bytes: int) -> None:
        self._free_bytes = size_bytes
        self._released = asyncio.Event()

    def can_reserve(self, size_bytes: int) -> bool:
        return size_bytes <= self._free_bytes

    @contextlib.asynccontextmanager
    async def reserve_bytes(self, size_bytes: int) -> AsyncIterator[None]:
        """Wait until `size_bytes`, which must be at most the initial size, are free, and hold them in the context."""
        while not self.can_reserve(size_bytes):
            self._released.clear()
            await self._released.wait()
        self._free_bytes -= size_bytes
        try:
            yield
        finally:
            self._free_bytes += size_bytes
            self._released.set()
