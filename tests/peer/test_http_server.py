"""The HTTP server with stub routes."""

import asyncio
import contextlib
import json
import socket

import pytest

from pushsum.peer.http_server import MAX_CONNECTION_COUNT, Response, Route, serve_http
from pushsum.peer.unix_socket import connect_unix_socket, open_unix_listener
from tests.fuzzing import fuzz_parser, limit_memory

MAX_BODY_SIZE_BYTES = 4 * 2**20
TIMEOUT_S = 60


class Server:
    def __init__(self, path):
        self.path = path
        self.waiting_count = 0
        self.is_released = asyncio.Event()
        self.routes = {
            "GET /echo": Route(self.echo_parameters, ("id",)),
            "POST /echo": Route(self.echo_parameters, ("id",), MAX_BODY_SIZE_BYTES),
            "GET /wait": Route(self.wait_for_release),
            "POST /wait": Route(self.wait_for_release, (), MAX_BODY_SIZE_BYTES),
        }

    async def echo_parameters(self, request):
        return Response([json.dumps(request.parameters).encode()])

    async def wait_for_release(self, request):
        self.waiting_count += 1
        try:
            await self.is_released.wait()
        finally:
            self.waiting_count -= 1
        return Response([b"%d" % len(request.body)])

    async def send_request(self, *parts):
        """Send everything and shut down the output before reading anything. Return the status, head and body."""
        loop = asyncio.get_running_loop()
        with connect_unix_socket(self.path, 0) as connection:
            for part in parts:
                await loop.sock_sendall(connection, part)
            connection.shutdown(socket.SHUT_WR)
            response = b""
            while data := await loop.sock_recv(connection, 65536):
                response += data
        head, _, body = response.partition(b"\r\n\r\n")
        return int(head[9:12] or 0), head, body

    async def wait_for_count(self, count):
        while self.waiting_count != count:
            await asyncio.sleep(0.001)


@pytest.fixture
def server(tmp_path):
    server, resources = Server(tmp_path / "api.sock"), contextlib.AsyncExitStack()
    loop_errors = []
    with open_unix_listener(server.path) as listener, asyncio.Runner() as runner:
        runner.get_loop().set_exception_handler(lambda _, context: loop_errors.append(context))
        server.run = lambda coroutine: runner.run(asyncio.wait_for(coroutine, TIMEOUT_S))
        server.run(resources.enter_async_context(serve_http(listener, server.routes)))
        yield server
        server.run(resources.aclose())
    assert not loop_errors


def format_head(request_line, *headers):
    return "\r\n".join([f"{request_line} HTTP/1.1", "Host: localhost", *headers, "", ""]).encode()


@pytest.mark.parametrize(("target", "expected_status"), [("/echo?id=a", 200), ("/echo?x=a", 400), ("/absent", 404)])
def test_head_has_the_headers_of_get_and_no_body(server, target, expected_status):
    _, head, body = server.run(server.send_request(format_head(f"GET {target}")))
    assert body
    assert server.run(server.send_request(format_head(f"HEAD {target}"))) == (expected_status, head, b"")


@pytest.mark.parametrize(
    ("target", "expected_status"), [("/echo", 413), ("/echo?x=a", 400), ("/absent", 404), ("/not a target", 400)]
)
def test_error_reaches_a_client_that_is_still_sending(server, target, expected_status):
    body = bytes(2 * MAX_BODY_SIZE_BYTES)
    head = format_head(f"POST {target}", f"Content-Length: {len(body)}")
    status, _, content = server.run(server.send_request(head, body))
    assert (status, json.loads(content)["error_type"]) == (expected_status, "InvalidInputError")


def test_abandoned_long_polls_release_their_connections(server):
    with contextlib.ExitStack() as connections:
        for index in range(MAX_CONNECTION_COUNT):
            connections.enter_context(connect_unix_socket(server.path, TIMEOUT_S)).sendall(format_head("GET /wait"))
            server.run(server.wait_for_count(index + 1))
    assert server.run(server.send_request(format_head("GET /echo")))[0] == 200
    server.run(server.wait_for_count(0))


def test_half_closed_long_poll_is_answered(server):
    async def poll():
        request = asyncio.create_task(server.send_request(format_head("GET /wait")))
        await server.wait_for_count(1)
        await server.send_request(format_head("GET /echo"))
        server.is_released.set()
        return await request

    assert server.run(poll())[0] == 200


@pytest.mark.parametrize("is_chunked", [False, True])
def test_concurrent_bodies_share_one_limit_and_do_not_block_small_ones(server, is_chunked):
    body = bytes(MAX_BODY_SIZE_BYTES)
    parts = [format_head("POST /wait", f"Content-Length: {len(body)}"), body]
    if is_chunked:
        parts = [format_head("POST /wait", "Transfer-Encoding: chunked"), b"%x\r\n" % len(body), body, b"\r\n0\r\n\r\n"]

    async def upload_bodies():
        uploads = asyncio.gather(*(server.send_request(*parts) for _ in range(12)))
        await server.wait_for_count(1)
        for _ in range(50):
            assert (await server.send_request(format_head("POST /echo", "Content-Length: 1"), b"x"))[0] == 200
        assert server.waiting_count == 1
        server.is_released.set()
        return await uploads

    with limit_memory(5 * MAX_BODY_SIZE_BYTES):
        assert {int(content) for _, _, content in server.run(upload_bodies())} == {len(body)}


def test_a_stalled_chunked_upload_does_not_block_other_large_bodies(server):
    body = bytes(MAX_BODY_SIZE_BYTES // 4)
    parts = [format_head("POST /echo", "Transfer-Encoding: chunked"), b"%x\r\n" % len(body), body]

    async def upload_bodies():
        with connect_unix_socket(server.path, 0) as stalled:
            await asyncio.get_running_loop().sock_sendall(stalled, b"".join(parts))
            async with asyncio.timeout(TIMEOUT_S / 2):
                chunked = await server.send_request(*parts, b"\r\n0\r\n\r\n")
                sized = await server.send_request(format_head("POST /echo", f"Content-Length: {len(body)}"), body)
        return chunked[0], sized[0]

    assert server.run(upload_bodies()) == (200, 200)


def test_fuzzed_requests_get_an_answer_or_a_client_error(server):
    def send_bytes(data):
        status, _, _ = server.run(server.send_request(data))
        assert status in (200, 400, 404, 413, 431, 501, 100) or not data
        if status != 200:
            raise LookupError(status)

    samples = [
        format_head("GET /echo?id=a%20%C3%B6+b"),
        format_head("HEAD /echo"),
        format_head("POST /echo?id=1", "Content-Length: 5") + b"12345",
        format_head("POST /echo", "Transfer-Encoding: chunked") + b"3\r\nabc\r\n0\r\n\r\n",
    ]
    fuzz_parser(send_bytes, samples, LookupError, case_count=600)


def test_a_connection_in_the_iteration_of_the_shutdown_logs_no_error():
    loop_errors = []

    async def connect_and_stop(listener, client):
        asyncio.get_running_loop().set_exception_handler(lambda _, context: loop_errors.append(context))
        async with serve_http(listener, {}):
            await asyncio.sleep(0)
            client.connect(listener.getsockname())
            await asyncio.sleep(0)

    with socket.create_server(("127.0.0.1", 0)) as listener, socket.socket() as client:
        listener.setblocking(False)
        asyncio.run(connect_and_stop(listener, client))
    assert not loop_errors
