"""Log output on standard error, as text or as one JSON object per line."""

import json
import logging
from datetime import UTC, datetime

from pushsum.base.escaping import escape_controls, escape_library_logs
from pushsum.cli.output import convert_to_json

# Any other attribute of a record came from `extra`.
_STANDARD_ATTRIBUTES = {*vars(logging.makeLogRecord({})), "message", "asctime"}


class JsonFormatter(logging.Formatter):
    def format(self, record: logging.LogRecord) -> str:
        content = {
            "time": datetime.fromtimestamp(record.created, UTC).isoformat(timespec="milliseconds"),
            "level": record.levelname.lower(),
            "logger": record.name,
            "message": record.getMessage(),
        }
        if record.exc_info:
            content["traceback"] = self.formatException(record.exc_info)
        extra_fields = {name: value for name, value in vars(record).items() if name not in _STANDARD_ATTRIBUTES}
        return json.dumps(content | convert_to_json(extra_fields))


class TextFormatter(logging.Formatter):
    def format(self, record: logging.LogRecord) -> str:
        # This also covers tracebacks and the records of other libraries.
        return escape_controls(super().format(record), keep_newlines=True)


def configure_logging(level: str, *, is_json: bool) -> None:
    escape_library_logs()
    handler = logging.StreamHandler()
    handler.setFormatter(JsonFormatter() if is_json else TextFormatter("%(asctime)s %(levelname)s %(message)s"))
    logging.basicConfig(level=level.upper(), handlers=[handler])
