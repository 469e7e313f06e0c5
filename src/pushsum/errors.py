"""Exceptions, grouped by whose fault they are: the caller's, a remote peer's or the disk's."""

from pushsum.base.escaping import escape_controls


class PushsumError(Exception):
    """Base class of every exception that pushsum raises on purpose."""

    def __str__(self) -> str:
        # Messages quote file names and remote peers, and end up in tracebacks and logs.
        return escape_controls(super().__str__(), keep_newlines=True)


class InvalidInputError(PushsumError, ValueError):
    """An argument, tensor or file is invalid. Nothing was changed."""


class UpdateConflictError(InvalidInputError):
    """The `update_id` was already used for different data, or a later session has replaced `session_number`."""


class StaleUpdateError(PushsumError):
    """The update's `base` is older than the staleness limit, or its generation was replaced. No estimate gets it."""


class GenerationMismatchError(InvalidInputError):
    """The swarm's generation has another schema than the application's model. The peer itself keeps mixing."""


class CredentialsError(InvalidInputError):
    """Credentials or a signed document are missing, malformed, expired, revoked or issued by another swarm."""


class PeerUnavailableError(PushsumError, ConnectionError):
    """The call may or may not have reached the peer. Retry it with the same `update_id`."""


class PeerStateError(PushsumError):
    """The peer's state forbids the call, for example an update after `leave`."""


class BudgetError(PeerStateError):
    """The peer takes no updates until its budget has released more bytes. Nothing was saved."""


class StepQueueFullError(PeerStateError):
    """The peer takes no further step until it has published one of its pending steps. Nothing was saved."""


class PeerTimeoutError(PushsumError, TimeoutError):
    """The call did not finish within `timeout_s`. The peer and its disk are intact."""


class ProtocolError(PushsumError):
    """A remote peer sent malformed or oversized data. Only that connection is closed."""


class StorageError(PushsumError):
    """The data directory cannot be read or written. A running peer stops."""


class DirectoryInUseError(StorageError):
    """Another peer holds the lock on the data directory."""


class CorruptDataError(StorageError):
    """Saved data fails its checksum or an invariant."""
