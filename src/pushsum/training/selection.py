"""The `include` and `exclude` patterns with which a user overrides which tensors are averaged."""

from collections.abc import Collection, Iterable
from dataclasses import dataclass
from fnmatch import fnmatchcase

from pushsum.errors import InvalidInputError

_MAX_LISTED_NAME_COUNT = 8


@dataclass(frozen=True, slots=True)
class TensorSelection:
    """A pattern is a tensor's name, a submodule's name, or a shell-style wildcard. `exclude` overrides `include`."""

    # Frozen parameters that are averaged, so that they may be trained later.
    include: Collection[str] = ()
    # Tensors that are neither averaged nor compared between peers.
    exclude: Collection[str] = ()

    def __post_init__(self) -> None:
        for argument, patterns in (("include", self.include), ("exclude", self.exclude)):
            is_collection = isinstance(patterns, Collection) and not isinstance(patterns, str)
            if not is_collection or not all(isinstance(pattern, str) for pattern in patterns):
                raise InvalidInputError(f"{argument} must be a list of tensor names or patterns, got {patterns!r:.100}")

    def is_included(self, name: str) -> bool:
        return any(matches_pattern(name, pattern) for pattern in self.include)

    def is_excluded(self, name: str) -> bool:
        return any(matches_pattern(name, pattern) for pattern in self.exclude)

    def check_patterns(self, names: Collection[str]) -> None:
        """Refuse a pattern that matches none of `names`, because a misspelled `exclude` would share a private layer."""
        for argument, patterns in (("include", self.include), ("exclude", self.exclude)):
            for pattern in patterns:
                if not any(matches_pattern(name, pattern) for name in names):
                    raise InvalidInputError(
                        f"{argument} pattern {pattern!r} matches none of the model's tensors: {format_names(names)}"
                    )


def format_names(names: Iterable[str]) -> str:
    sorted_names = sorted(names)
    omitted_count = len(sorted_names) - _MAX_LISTED_NAME_COUNT
    return str(sorted_names[:_MAX_LISTED_NAME_COUNT]) + (f" and {omitted_count} more" if omitted_count > 0 else "")


def matches_pattern(name: str, pattern: str) -> bool:
    return f"{name}.".startswith(f"{pattern}.") or fnmatchcase(name, pattern) or fnmatchcase(name, f"{pattern}.*")
