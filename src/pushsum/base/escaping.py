"""Keeps control characters in file names and in remote peers' fields away from terminals and logs."""

import logging
import re

from pushsum.base.log_relay import attach_relay

# C0 and C1 controls, line separators, bidirectional overrides, and the surrogates of undecodable file names.
_CONTROL_PATTERN = re.compile(r"[\x00-\x1f\x7f-\x9f\u2028-\u202e\u2066-\u2069\ud800-\udfff]")


def escape_controls(text: str, *, keep_newlines: bool = False) -> str:
    """Return `text` with each control character written as its Python escape sequence."""
    return _CONTROL_PATTERN.sub(
        lambda match: match[0] if keep_newlines and match[0] == "\n" else ascii(match[0])[1:-1], text
    )


def escape_library_logs() -> None:
    """Make the loggers of all imported pushsum modules escape their messages, whatever handlers the application has."""
    # A filter on the parent logger would not see the records of its children.
    for name, logger in list(logging.root.manager.loggerDict.items()):
        if name.partition(".")[0] == "pushsum" and isinstance(logger, logging.Logger):
            logger.addFilter(_escape_record)
            attach_relay(logger)


def _escape_record(record: logging.LogRecord) -> bool:
    if _CONTROL_PATTERN.search(message := record.getMessage()):
        record.msg, record.args = escape_controls(message), ()
    return True
