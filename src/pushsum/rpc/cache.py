"""A cache that is bounded by entry count, total size and age."""

from collections import OrderedDict
from typing import Generic, TypeVar

K = TypeVar("K")
V = TypeVar("V")


class ExpiringCache(Generic[K, V]):
    """Evicts the least recently written entries beyond `max_count` or `max_size_bytes`."""

    def __init__(self, max_count: int, max_size_bytes: int) -> None:
        self._max_count = max_count
        self._max_size_bytes = max_size_bytes
        self._size_bytes = 0
        # Key -> (value, size in bytes, expiry time).
        self._entries: OrderedDict[K, tuple[V, int, float]] = OrderedDict()

    def get(self, key: K) -> V | None:
        return entry[0] if (entry := self._entries.get(key)) else None

    def pop(self, key: K) -> V | None:
        if (entry := self._entries.pop(key, None)) is None:
            return None
        value, size_bytes, _ = entry
        self._size_bytes -= size_bytes
        return value

    def put(self, key: K, value: V, size_bytes: int, expires_at: float) -> None:
        self.pop(key)
        self._entries[key] = value, size_bytes, expires_at
        self._size_bytes += size_bytes
        while len(self._entries) > self._max_count or self._size_bytes > self._max_size_bytes:
            self.pop(next(iter(self._entries)))

    def remove_expired(self, now: float) -> None:
        """Remove entries in the order of writing, up to the first that expires after `now`."""
        while self._entries:
            key, (_, _, expires_at) = next(iter(self._entries.items()))
            if expires_at > now:
                return
            self.pop(key)
