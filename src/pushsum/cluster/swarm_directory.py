"""A cluster's use of the swarm directory, which may be new, left by an earlier cluster or shared between machines."""

import dataclasses
from pathlib import Path
from typing import Any

from pushsum.base.toml_files import parse_settings, read_toml
from pushsum.errors import InvalidInputError
from pushsum.fleet.signed_settings import parse_settings_file
from pushsum.identity.authority import SETTINGS_FILE_NAME, create_swarm, open_authority
from pushsum.settings import SwarmSettings


def open_swarm(directory: Path, values: dict[str, Any], *, may_create: bool) -> SwarmSettings:
    """Return the swarm's settings. `values` configure a new swarm, and must agree with an existing one."""
    settings = parse_settings(values, "swarm settings")
    settings_path = directory / SETTINGS_FILE_NAME
    if may_create and not settings_path.exists():
        create_swarm(directory, settings)
        return settings
    saved_settings = parse_settings_file(read_toml(settings_path), settings_path).swarm
    for name, saved_value in dataclasses.asdict(saved_settings).items():
        if name in values and getattr(settings, name) != saved_value:
            raise InvalidInputError(f"{name} is {values[name]!r}, but {settings_path} has {saved_value!r}")
    return saved_settings


def issue_credentials(directory: Path, name: str, path: Path) -> None:
    """Write fresh credentials to `path`: an earlier file may have expired, or been truncated by a power loss."""
    path.unlink(missing_ok=True)
    with open_authority(directory) as authority:
        try:
            authority.enroll_devices({name: path})
        except InvalidInputError:
            authority.renew_devices({name: path})
