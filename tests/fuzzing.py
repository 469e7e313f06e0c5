"""A seeded mutation fuzzer for any parser of bytes."""

import contextlib
import random
import re
import resource
import tracemalloc

import psutil

DEFAULT_MAX_MEMORY_BYTES = 32 * 2**20
# Beyond this, an allocation fails at once instead of exhausting the machine.
ADDRESS_SPACE_MARGIN_BYTES = 2**30
BOUNDARY_INTEGERS = [0, 1, 2, 127, 128, 255, 2**16 - 1, 2**24, 2**28, 2**31 - 1, 2**31, 2**32 - 1, 2**63, 2**64 - 1]
TOKENS = [b"-1", b"1e999", b"NaN", b"0.5", b"null", b"true", b"[]", b"{}", b'""', b"9" * 5000, b"\0", b"\xff", b"\r\n"]


def fuzz_parser(parse, samples, expected_errors, *, case_count=1000, max_memory_bytes=DEFAULT_MAX_MEMORY_BYTES, seed=0):
    """Call `parse(data)` on each valid sample, and then on `case_count` mutations of them.

    A call must return or raise one of `expected_errors`, and may allocate at most `max_memory_bytes`.
    `parse` may also assert properties of what it accepts.
    """
    for sample in samples:
        parse(sample)
    rng = random.Random(seed)
    refused_count = 0
    with limit_memory(max_memory_bytes) as check_peak:
        for case_index in range(case_count):
            data = rng.choice(samples)
            for _ in range(rng.choice([1, 1, 2, 4])):
                data = mutate_bytes(data, rng)
            try:
                try:
                    parse(data)
                except expected_errors:
                    refused_count += 1
                check_peak()
            except Exception as error:
                error.add_note(f"fuzz seed {seed}, case {case_index}, {len(data)} bytes: {data!r:.2000}")
                raise
    assert refused_count, "no mutation was refused"


@contextlib.contextmanager
def limit_memory(max_memory_bytes=DEFAULT_MAX_MEMORY_BYTES):
    """Fail if Python and NumPy allocate over `max_memory_bytes` at once. Yield a function that checks that early."""

    def check_peak():
        peak_bytes = tracemalloc.get_traced_memory()[1]
        assert peak_bytes <= max_memory_bytes, f"allocated {peak_bytes} bytes; the limit is {max_memory_bytes}"

    limits = resource.getrlimit(resource.RLIMIT_AS)
    if limits[0] == resource.RLIM_INFINITY:
        size_bytes = psutil.Process().memory_info().vms + max_memory_bytes + ADDRESS_SPACE_MARGIN_BYTES
        resource.setrlimit(resource.RLIMIT_AS, (size_bytes, limits[1]))
    tracemalloc.start()
    try:
        yield check_peak
        check_peak()
    finally:
        tracemalloc.stop()
        resource.setrlimit(resource.RLIMIT_AS, limits)


def mutate_bytes(data, rng):
    """Return `data` with one range replaced."""
    # Half of the mutations are near the start, where the length fields are.
    start = rng.randint(0, rng.choice([len(data), min(len(data), 64)]))
    end = min(len(data), start + rng.choice([1, 2, 4, 8, 32]))
    part = data[start:end]
    match rng.choice(["flip", "random", "delete", "truncate", "repeat", "integer", "token", "literal"]):
        case "flip" if part:
            part = bytes([part[0] ^ 1 << rng.randrange(8)]) + part[1:]
        case "delete":
            part = b""
        case "truncate":
            part, end = b"", len(data)
        case "repeat":
            part *= rng.choice([2, 30, 3000])
        case "integer":
            value = rng.choice(BOUNDARY_INTEGERS) % 256 ** len(part)
            part = value.to_bytes(len(part), rng.choice(["little", "big"]))
        case "token":
            part = rng.choice(TOKENS)
        case "literal" if literals := list(re.finditer(rb'\d+|"[^"]*"', data[:10_000])):
            start, end = rng.choice(literals).span()
            part = rng.choice([*TOKENS, *(b"%d" % value for value in BOUNDARY_INTEGERS)])
        case _:
            part = rng.randbytes(len(part) or 1)
    return data[:start] + part + data[end:]
