"""`pushsum init`."""

from dataclasses import Field, fields
from pathlib import Path
from typing import Any, get_args

import click

from pushsum.cli.options import swarm_directory_argument
from pushsum.cli.output import json_option, print_result
from pushsum.identity.authority import SETTINGS_FILE_NAME, create_swarm
from pushsum.settings import FORMER_DEFAULT_MIXING, SwarmSettings


def _normalize_choice(text: str) -> str:
    return SwarmSettings().mixing if text == FORMER_DEFAULT_MIXING else text


def _get_option_type(field: Field[Any]) -> Any:
    if choices := field.metadata["choices"]:
        return click.Choice(choices)
    # The first member of an optional type, or else the type itself.
    return (*get_args(field.type), field.type)[0]


_SETTING_OPTIONS: list[click.Parameter] = [
    click.Option(
        [f"--{field.name.replace('_', '-')}"],
        type=_get_option_type(field),
        default=field.default,
        help=field.metadata["description"],
    )
    for field in fields(SwarmSettings)
]


@click.command(params=_SETTING_OPTIONS, context_settings={"token_normalize_func": _normalize_choice})
@swarm_directory_argument
@json_option
def command(swarm_directory: Path, **values: Any) -> None:
    """Create a swarm in SWARM_DIRECTORY: a certificate authority and an editable swarm.toml.

    Keep the directory private and backed up. No peer needs it.
    """
    settings = SwarmSettings(**values)
    swarm_id = create_swarm(swarm_directory, settings)
    settings_path = swarm_directory / SETTINGS_FILE_NAME
    print_result(
        {"swarm_id": swarm_id, "settings_path": settings_path, "settings": settings},
        f"Created swarm {swarm_id}. Review {settings_path}, then run `pushsum enroll {swarm_directory} NAME`.",
    )
