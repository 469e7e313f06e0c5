import tomllib

import pytest

from pushsum.errors import InvalidInputError
from pushsum.settings import SwarmSettings
from pushsum.toml_files import MAX_FILE_SIZE_BYTES, format_settings, parse_settings, read_toml


@pytest.mark.parametrize("settings", [SwarmSettings(), SwarmSettings(round_period_s=1e-05, max_update_norm=1e22)])
def test_settings_round_trip(settings):
    assert parse_settings(tomllib.loads(format_settings(settings)), "test") == settings


@pytest.mark.parametrize("newline", ["\n", "\r\n", "\r"])
@pytest.mark.parametrize("encoding", ["utf-8", "utf-8-sig"])
def test_files_from_any_editor_are_read(tmp_path, encoding, newline):
    (tmp_path / "a.toml").write_text("a = 1 # größe\nb = 2", encoding=encoding, newline=newline)
    assert read_toml(tmp_path / "a.toml") == {"a": 1, "b": 2}


@pytest.mark.parametrize(
    ("content", "message"),
    [
        (b"round_period = 1", "did you mean 'round_period_s'"),
        (b"Round-Period-S = 1", "did you mean 'round_period_s'"),
        (b"[swarm]\nround_period_s = 1", "unknown key 'swarm'; valid keys are"),
        (b'round_period_s = "1"', "round_period_s must be a positive finite number, got '1'"),
        (b"round_period_s = nan", "round_period_s must be"),
        (b"\nround_period_s = 0,5", "line 2"),
        ("round_period_s =\xa01".encode(), "line 1.*no-break space"),
        (b"round_period_s =\n", "line 1"),
        (b"\n", "is empty"),
        ("round_period_s = 1".encode("utf-16"), "not UTF-8"),
        (b"#" * (MAX_FILE_SIZE_BYTES + 1), "exceeds the limit"),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_errors_name_the_file_and_the_cause(tmp_path, content, message):
    path = tmp_path / "swarm.toml"
    path.write_bytes(content)
    with pytest.raises(InvalidInputError, match=rf"swarm\.toml.*{message}"):
        parse_settings(read_toml(path), path)
