"""Measures the memory and CPU time of a `pushsum seed` process: python tests/network/measure_seed.py CONNECTIONS."""

import asyncio
import contextlib
import json
import resource
import subprocess
import sys
import tempfile
import time
from collections import Counter

import psutil

from pushsum.identity.credentials import load_credentials
from pushsum.network.events import FrameReceived
from pushsum.network.transport import Transport
from pushsum.wire import messages
from pushsum.wire.messages.connection import Stage
from pushsum.wire.versions import REQUIRED_FEATURES, SUPPORTED_FEATURES

TUNNEL_COUNT, FRAME_SIZE_BYTES, FRAME_COUNT = 20, 2**20, 20
# The requests in flight. The seed's CPU time for each is lower with more, since they share a batch.
WINDOW_COUNT = 32


class Phones:
    """Connection n has the peer id n. It answers pings and opens tunnels, and counts everything that it receives."""

    def __init__(self, credentials):
        self.counts, self.has_event = Counter(), asyncio.Event()
        self.transport = Transport(
            credentials,
            max_frame_size_bytes=16 * FRAME_SIZE_BYTES,
            max_first_frame_size_bytes=FRAME_SIZE_BYTES,
            on_event=self.has_event.set,
        )

    def send_message(self, connection_id, message):
        self.transport.send_frames([(connection_id, messages.MESSAGE_SERIALIZER.encode(message))])

    async def run_requests(self, send_request, count, reply_name, window_count=WINDOW_COUNT):
        self.counts[reply_name] = 0
        for index in range(count):
            await self.wait_for_count(reply_name, index - window_count)
            send_request(index + 1)
        await self.wait_for_count(reply_name, count)

    async def wait_for_count(self, name, count):
        while self.counts[name] < count:
            await asyncio.wait_for(self.has_event.wait(), 30)
            self.has_event.clear()
            for event in self.transport.take_events():
                self.counts[self.handle_event(event)] += 1

    def handle_event(self, event):
        if not isinstance(event, FrameReceived) or len(event.frame) == FRAME_SIZE_BYTES:
            return type(event).__name__
        message = messages.MESSAGE_SERIALIZER.decode(event.frame)
        if isinstance(message, messages.Ping):
            self.send_message(event.connection_id, messages.Ping(message.number, is_reply=True))
        elif isinstance(message, messages.Introduction):
            if message.is_relayed:
                tunnel_id = 10**6 + event.connection_id
                self.transport.open_tunnel(tunnel_id, message.token, event.connection_id, message.is_initiator)
            return "Introduction" if message.is_initiator else None
        return type(message).__name__


async def measure_seed(credentials, address, process, count):
    phones, results, initial_rss = Phones(credentials), {}, process.memory_info().rss
    counters = phones.transport.counters

    @contextlib.contextmanager
    def measure_phase(name, operation_count):
        cpu_s, byte_count, started_at = sum(process.cpu_times()[:2]), counters["bytes_received"], time.monotonic()
        yield
        results[name] = {
            "cpu_ms": round(1e3 * (sum(process.cpu_times()[:2]) - cpu_s) / operation_count, 3),
            "bytes_sent": (counters["bytes_received"] - byte_count) // operation_count,
            "duration_s": round(time.monotonic() - started_at, 1),
        }

    def connect_phone(index):
        phones.transport.dial(index, address)
        fields = (credentials.swarm_id, "", None, index, 1, messages.Addresses(), None, False, 0, 0.0, 0, 10.0, 0)
        phones.send_message(index, messages.PeerHello(*fields, SUPPORTED_FEATURES, REQUIRED_FEATURES))
        phones.send_message(index, messages.ReferralRequest(Stage.JOINED, is_reachable=True))

    def request_introduction(index, is_relayed=False):
        target_id = count + 1 - index
        phones.send_message(index, messages.RouteRequest(target_id))
        phones.send_message(index, messages.IntroductionRequest(target_id, index, is_relayed))

    with measure_phase("connection", count):
        await phones.run_requests(connect_phone, count, "Referrals")
    with measure_phase("keepalive", count):
        await phones.run_requests(
            lambda index: phones.send_message(index, messages.Keepalive()), count, "KeepaliveReply"
        )
    with measure_phase("introduction", count):
        await phones.run_requests(request_introduction, count, "Introduction")
    results["rss_mb"] = [round(each / 1e6) for each in (initial_rss, process.memory_info().rss)]
    await phones.run_requests(lambda index: request_introduction(index, True), TUNNEL_COUNT, "Introduction")
    frame = [bytes(FRAME_SIZE_BYTES)]
    with measure_phase("relayed_mib", TUNNEL_COUNT * FRAME_COUNT):
        await phones.run_requests(
            lambda index: phones.transport.send_frames([(10**6 + 1 + index % TUNNEL_COUNT, frame)]),
            TUNNEL_COUNT * FRAME_COUNT,
            "FrameReceived",
            TUNNEL_COUNT,
        )
    assert not phones.counts["Disconnected"]
    await phones.transport.close()
    return results


def main():
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with tempfile.TemporaryDirectory() as directory:
        options, program = {"cwd": directory, "stdout": subprocess.PIPE}, [sys.executable, "-m", "pushsum"]
        # With long rounds, no connection is closed as idle while the others open.
        for arguments in ("init swarm --round-period-s 60", "enroll swarm host"):
            subprocess.run([*program, *arguments.split()], check=True, **options)
        arguments = "seed data --credentials host.credentials --listen 127.0.0.1:0 --json"
        with subprocess.Popen([*program, *arguments.split()], **options) as seed:
            try:
                address, credentials = json.loads(seed.stdout.readline())["address"], f"{directory}/host.credentials"
                run = measure_seed(load_credentials(credentials), address, psutil.Process(seed.pid), int(sys.argv[1]))
                print(json.dumps(asyncio.run(run)))
            finally:
                seed.kill()


if __name__ == "__main__":
    main()
