import asyncio
import functools

from pushsum.base.hosts import join_address
from pushsum.network.transport import Transport

MAX_FRAME_SIZE_BYTES = 4 * 2**20
TIMEOUT_S = 30


class Endpoint:
    """A listening transport that keeps its events."""

    def __init__(self, credentials, listener, **options):
        self.credentials = credentials
        self.address = join_address(*listener.getsockname()[:2])
        self.events = []
        self.event_count = 0
        self._has_events = asyncio.Event()
        options.setdefault("max_first_frame_size_bytes", MAX_FRAME_SIZE_BYTES)
        self.transport = Transport(
            credentials, max_frame_size_bytes=MAX_FRAME_SIZE_BYTES, on_event=self._handle_event, **options
        )
        self.transport.start_accepting(listener)

    def _handle_event(self):
        self.event_count += 1
        self._has_events.set()

    async def take_event(self, event_type):
        while True:
            self._has_events.clear()
            self.events += self.transport.take_events()
            for index, event in enumerate(self.events):
                if isinstance(event, event_type):
                    return self.events.pop(index)
            await self._has_events.wait()

    def send_to(self, address, *frames, connection_id=1):
        self.transport.dial(connection_id, address)
        self.transport.send_frames((connection_id, [frame]) for frame in frames)


def run_async(test):
    """Run a coroutine test, fail it on any error in a loop callback, and close its endpoints."""

    @functools.wraps(test)
    def wrapper(**arguments):
        callback_errors = []

        async def main():
            asyncio.get_running_loop().set_exception_handler(lambda _, context: callback_errors.append(context))
            try:
                async with asyncio.timeout(TIMEOUT_S):
                    await test(**arguments)
            finally:
                for endpoint in arguments["open_endpoint"].endpoints:
                    await endpoint.transport.close()

        asyncio.run(main())
        assert not callback_errors

    return wrapper
