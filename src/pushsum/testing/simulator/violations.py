"""How a check of a simulation fails."""


class PromiseViolationError(Exception):
    """The swarm broke a promise. `promise` names the check."""

    def __init__(self, promise: str, details: str) -> None:
        super().__init__(f"{promise}: {details}")
        self.promise = promise


def require(condition: object, promise: str, details: str) -> None:
    if not condition:
        raise PromiseViolationError(promise, details)
