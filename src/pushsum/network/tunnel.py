"""One end of a tunnel: the equivalent of `Pipe` over a channel. The carrier shapes and counts its bytes."""

import asyncio

from pushsum.network.multiplexer import MAX_DATA_SIZE_BYTES, TunnelChannel
from pushsum.network.pipe import PipeOwner

_TLS_RECORD_OVERHEAD_BYTES = 22


class TunnelPipe:
    def __init__(self, channel: TunnelChannel, loop: asyncio.AbstractEventLoop, owner: PipeOwner) -> None:
        self._channel = channel
        self._loop = loop
        self._owner = owner
        self._output = b""
        self._is_paused = False
        channel.attach_consumer(self)

    def set_paused(self, is_paused: bool) -> None:
        """Stop or resume reading. The sender then runs out of credit."""
        if self._is_paused and not is_paused:
            self._loop.call_soon(self.handle_change)
        self._is_paused = is_paused

    def flush(self) -> None:
        if self._output or self._owner.has_output():
            self._channel.request_output()
        else:
            self._owner.handle_drained()

    def shut_down_output(self) -> None:
        # Unlike closing a socket, closing a channel cannot destroy data in flight, so there is no need to linger.
        self._loop.call_soon(self._owner.handle_end)
        self.close()

    def close(self) -> None:
        self._channel.close()

    def take_output(self, max_size_bytes: int) -> bytes:
        output = self._output or self._owner.take_output(max(1, max_size_bytes - _TLS_RECORD_OVERHEAD_BYTES))
        self._output = output[max_size_bytes:]
        if not self._output and not self._owner.has_output():
            self._owner.handle_drained()
        return output[:max_size_bytes]

    def handle_change(self) -> None:
        channel = self._channel
        while channel.input and not self._is_paused:
            self._owner.handle_input(channel.take_input(MAX_DATA_SIZE_BYTES))
        if channel.has_input_ended and (channel.is_broken or not self._is_paused):
            self._owner.handle_end()
