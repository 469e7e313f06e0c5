"""Runs the application's log handlers outside a peer's threads.

A signal handler that waits for the peer may have interrupted a log call, which holds its handler's lock until the
signal handler returns. A peer that waited for that lock would never answer.
"""

import logging
import queue
import threading
import traceback

# How long a peer waits for the handlers, so that its records normally keep their order among the application's.
_HANDLER_TIMEOUT_S = 1.0
# Further records are dropped while a handler stays blocked.
_MAX_QUEUED_RECORD_COUNT = 10_000

_thread_state = threading.local()


class LogRelay:
    def __init__(self) -> None:
        self._records: queue.SimpleQueue[tuple[logging.LogRecord, threading.Event] | None] = queue.SimpleQueue()
        self._is_blocked = False
        self._thread = threading.Thread(target=self._handle_records, name="pushsum-logs", daemon=True)
        self._thread.start()

    def submit_record(self, record: logging.LogRecord) -> None:
        if self._records.qsize() < _MAX_QUEUED_RECORD_COUNT:
            is_handled = threading.Event()
            self._records.put((record, is_handled))
            if not self._is_blocked:
                self._is_blocked = not is_handled.wait(_HANDLER_TIMEOUT_S)

    def stop(self) -> None:
        """End the thread. A blocked one ends once it has handled the queued records."""
        self._records.put(None)
        self._thread.join(_HANDLER_TIMEOUT_S)

    def _handle_records(self) -> None:
        while item := self._records.get():
            record, is_handled = item
            try:
                logging.getLogger(record.name).callHandlers(record)
            except Exception:
                # As `logging.Handler.handleError` does. Later records must still be handled.
                traceback.print_exc()
            self._is_blocked = False
            is_handled.set()
            # A record's traceback can reference model-sized arrays.
            del item, record


def get_thread_relay() -> LogRelay | None:
    return getattr(_thread_state, "relay", None)


def set_thread_relay(relay: LogRelay | None) -> None:
    _thread_state.relay = relay


def attach_relay(logger: logging.Logger) -> None:
    """Make `logger` take no lock in a thread that has a relay."""

    def is_enabled(level: int) -> bool:
        return not logger.disabled and level > logger.manager.disable and level >= logger.getEffectiveLevel()

    def call_handlers(record: logging.LogRecord) -> None:
        if relay := get_thread_relay():
            relay.submit_record(record)
        else:
            logging.Logger.callHandlers(logger, record)

    logger.callHandlers = call_handlers  # type: ignore[method-assign]
    # The inherited method fills a cache under the lock of the `logging` module, which `getLogger` also holds.
    logger.isEnabledFor = is_enabled  # type: ignore[method-assign]
