"""The kinds of network that a peer can be on, and named mixes of them."""

from pushsum.errors import InvalidInputError

KINDS = ("public", "home", "home_ipv6", "shared", "double", "symmetric", "symmetric_ipv6")
PRESETS = {
    "mix": dict(zip(KINDS, (3, 15, 15, 6, 4, 4, 3), strict=True)),
    "few-public": dict(zip(KINDS, (1, 32, 32, 12, 8, 9, 6), strict=True)),
    "unpunchable": {"public": 1, "symmetric": 19},
    "public": {"public": 1},
}


def list_kinds(preset: str) -> list[str]:
    """Return one period of `preset`. It starts with a public peer, and each kind is spread evenly."""
    if preset not in PRESETS:
        raise InvalidInputError(f"nat must be one of {', '.join(PRESETS)}, got {preset!r}")
    positions = [(index / count, kind) for kind, count in PRESETS[preset].items() for index in range(count)]
    return [kind for _, kind in sorted(positions, key=lambda position: position[0])]
