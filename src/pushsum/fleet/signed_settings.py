"""The content of a settings document: the swarm's settings and the application's table, as JSON."""

import dataclasses
import json
from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import Any

from pushsum.base.documents import SignedDocument
from pushsum.base.toml_files import parse_settings
from pushsum.errors import CredentialsError, InvalidInputError
from pushsum.settings import SwarmSettings, decode_setting_values

APP_TABLE_NAME = "app"
MAX_APP_TABLE_SIZE_BYTES = 64 * 1024


@dataclass(frozen=True, slots=True)
class SignedSettings:
    """The settings that a peer uses."""

    # 0 stands for the unsigned settings in credentials from version 0.1.
    version: int
    swarm: SwarmSettings
    # The `[app]` table of swarm.toml, which pushsum does not interpret.
    app: dict[str, Any] = field(default_factory=dict)


def parse_settings_file(values: Mapping[str, Any], source: object) -> SignedSettings:
    """Return the content of swarm.toml, with version 0. Errors start with `source`."""
    swarm_values = dict(values)
    app = swarm_values.pop(APP_TABLE_NAME, {})
    if not isinstance(app, dict):
        raise InvalidInputError(f"{source}: {APP_TABLE_NAME} must be a table, got {app!r:.100}")
    # TOML puts a key that is appended to the file into its last table, where it would silently have no effect.
    if misplaced_names := sorted(app.keys() & {each.name for each in dataclasses.fields(SwarmSettings)}):
        raise InvalidInputError(
            f"{source}: {misplaced_names[0]} is a swarm setting; move it above [{APP_TABLE_NAME}], or rename it"
        )
    for name, value in app.items():
        try:
            json.dumps(value, allow_nan=False)
        except (TypeError, ValueError, RecursionError) as error:
            raise InvalidInputError(
                f"{source}: {APP_TABLE_NAME}.{name:.100} must be a JSON value, so no date, time, nan or inf: {error}"
            ) from error
    size_bytes = len(json.dumps(app, ensure_ascii=False, separators=(",", ":")).encode())
    if size_bytes > MAX_APP_TABLE_SIZE_BYTES:
        raise InvalidInputError(
            f"{source}: [{APP_TABLE_NAME}] takes {size_bytes} bytes as JSON; the limit is {MAX_APP_TABLE_SIZE_BYTES}"
        )
    return SignedSettings(0, parse_settings(swarm_values, source), app)


def encode_settings(settings: SignedSettings) -> bytes:
    return json.dumps({"swarm": dataclasses.asdict(settings.swarm), "app": settings.app}, sort_keys=True).encode()


def decode_settings(document: SignedDocument) -> SignedSettings:
    """Swarm settings that only a later version of pushsum knows are ignored, since a fleet upgrades gradually."""
    try:
        content = json.loads(document.content)
        return SignedSettings(document.number, decode_setting_values(content["swarm"]), dict(content["app"]))
    except (AttributeError, KeyError, TypeError, ValueError, RecursionError) as error:
        raise CredentialsError(f"settings version {document.number} is invalid: {error!r:.300}") from error
