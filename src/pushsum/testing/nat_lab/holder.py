"""The process that owns a lab's namespaces. They have no names, so they disappear with it and the peers.

It runs under `unshare -rn`. Each line on stdin is a JSON request, and each line on stdout is [result, error].
"""

import json
import os
import resource
import socket
import struct
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path

from pushsum.cluster.namespaces import call_libc

_CLONE_NEWNET = 0x40000000
_NETLINK_NETFILTER = 12
# nlmsghdr and nfgenmsg of IPCTNL_MSG_CT_DELETE with NLM_F_REQUEST | NLM_F_ACK and no filter.
_FLUSH_REQUEST = struct.pack("=IHHIIBBH", 20, 0x102, 5, 0, 0, socket.AF_UNSPEC, 0, 0)
_ACKNOWLEDGEMENT = struct.Struct("=16xi")
_SYSCTLS = {
    "ipv4/ip_forward": "1",
    "ipv6/conf/all/forwarding": "1",
    "ipv6/conf/default/accept_dad": "0",
    # No link-local addresses.
    "ipv6/conf/default/addr_gen_mode": "1",
}


def create_namespace() -> int:
    """Return the descriptor of a new network namespace."""
    call_libc("unshare", _CLONE_NEWNET)
    for name, value in _SYSCTLS.items():
        Path("/proc/sys/net", name).write_text(value)
    return os.open("/proc/thread-self/ns/net", os.O_RDONLY)


def run_command(namespace: int, command: list[str], input_text: str) -> None:
    call_libc("setns", namespace, _CLONE_NEWNET)
    result = subprocess.run(command, input=input_text, text=True, capture_output=True)
    if result.returncode:
        raise OSError(f"{command[0]} exited with code {result.returncode}: {result.stderr.strip()}")


def flush_mappings(namespace: int) -> None:
    call_libc("setns", namespace, _CLONE_NEWNET)
    with socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, _NETLINK_NETFILTER) as netlink_socket:
        netlink_socket.send(_FLUSH_REQUEST)
        if error_number := -_ACKNOWLEDGEMENT.unpack_from(netlink_socket.recv(4096))[0]:
            raise OSError(error_number, f"cannot flush connection tracking: {os.strerror(error_number)}")


def serve_requests() -> None:
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    functions: dict[str, Callable[..., int | None]] = {
        "create_namespace": create_namespace,
        "run_command": run_command,
        "flush_mappings": flush_mappings,
    }
    for line in sys.stdin:
        name, *arguments = json.loads(line)
        try:
            print(json.dumps([functions[name](*arguments), None]), flush=True)
        except OSError as error:
            print(json.dumps([None, str(error)]), flush=True)


if __name__ == "__main__":
    serve_requests()
