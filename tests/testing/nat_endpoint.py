"""A transport in one of a lab's namespaces, whose methods a test calls through JSON lines."""

import asyncio
import dataclasses
import json
import os
import subprocess
import sys
from collections.abc import Sized
from pathlib import Path

from pushsum.identity.credentials import load_credentials
from pushsum.network.transport import Transport
from pushsum.peer.config import DEFAULT_LISTEN_ADDRESS
from pushsum.peer.startup import bind_listener, get_alternate_address


class RemoteEndpoint(subprocess.Popen):
    def __init__(self, lab, index, credentials_path):
        user_path, network_path = lab.prepare_peer(index)
        command = ["nsenter", "--preserve-credentials", f"--user={user_path}", f"--net={network_path}"]
        super().__init__(
            [*command, sys.executable, "-P", __file__, credentials_path],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
            env=os.environ | {"OPENBLAS_NUM_THREADS": "1"},
        )

    def call(self, *request):
        print(json.dumps(request), file=self.stdin, flush=True)
        return json.loads(self.stdout.readline())


def describe_value(value):
    """Return the length of a frame, or else the `repr` of a value that JSON cannot encode."""
    return len(value) if isinstance(value, Sized) else repr(value)


async def serve_calls(credentials_path):
    loop, events = asyncio.get_running_loop(), []
    listener = await bind_listener(DEFAULT_LISTEN_ADDRESS, credentials_path.parent)
    transport = Transport(load_credentials(credentials_path), max_frame_size_bytes=2**20, on_event=lambda: None)
    transport.start_accepting(listener)

    async def take_event(type_name, connection_id, timeout_s=15):
        deadline = loop.time() + timeout_s
        while loop.time() < deadline:
            events.extend(transport.take_events())
            for event in events:
                if type(event).__name__ == type_name and connection_id in (None, event.connection_id):
                    events.remove(event)
                    return {field.name: getattr(event, field.name) for field in dataclasses.fields(event)}
            await asyncio.sleep(0.002)
        return None

    functions = {
        "get_port": lambda: listener.getsockname()[1],
        "get_alternate_address": lambda: get_alternate_address(listener),
        "send_zeros": lambda connection_id, size_bytes: transport.send_frames([(connection_id, [bytes(size_bytes)])]),
        "take_event": take_event,
    }
    while line := await asyncio.to_thread(sys.stdin.readline):
        name, *arguments = json.loads(line)
        result = (functions.get(name) or getattr(transport, name))(*arguments)
        print(json.dumps(await result if asyncio.iscoroutine(result) else result, default=describe_value), flush=True)


if __name__ == "__main__":
    asyncio.run(serve_calls(Path(sys.argv[1])))
