"""Measures the control bytes and the serializer's CPU time on the messages of 64 simulated peers that keep updating.

To compare two revisions, run it with each one's `src` in PYTHONPATH.
"""

import json
import time
import timeit

from pushsum.testing.simulator.convergence import ConvergenceConfig, create_swarm
from pushsum.wire.messages import MESSAGE_SERIALIZER

PEER_COUNT, PARAMETER_COUNT, ROUND_COUNT, REPEAT_COUNT = 64, 1024, 6, 7


def record_messages():
    """Return the messages, and the total size of the model data in them."""
    swarm, messages = create_swarm(ConvergenceConfig(peer_count=PEER_COUNT, parameter_count=PARAMETER_COUNT)), []
    swarm.network.intercept = lambda sender, receiver, message: messages.append(message) or message
    for _ in range(ROUND_COUNT):
        for name in swarm.devices:
            swarm.submit_update(name)
        swarm.run_rounds(1)
    payloads = [each for message in messages for each in swarm.traffic.list_payloads(message)]
    return messages, sum(size for kind, size in payloads if kind != "control")


def measure_cpu_us(function, values):
    """Return the CPU time of `function` for one of `values`, in the fastest of `REPEAT_COUNT` passes."""
    timer = timeit.Timer(lambda: list(map(function, values)), timer=time.process_time)
    return round(1e6 * min(timer.repeat(REPEAT_COUNT, number=1)) / len(values), 2)


def main():
    messages, payload_bytes = record_messages()
    frames = [b"".join(MESSAGE_SERIALIZER.encode(message)) for message in messages]
    control_bytes = sum(map(len, frames)) - payload_bytes
    figures = {
        "message_count": len(messages),
        "control_bytes_per_peer_round": round(control_bytes / PEER_COUNT / ROUND_COUNT),
        "encode_us": measure_cpu_us(MESSAGE_SERIALIZER.encode, messages),
        "decode_us": measure_cpu_us(MESSAGE_SERIALIZER.decode, frames),
    }
    print(json.dumps(figures))


if __name__ == "__main__":
    main()
