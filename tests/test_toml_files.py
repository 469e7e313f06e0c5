import tomllib
from dataclasses import asdict

import pytest

from pushsum.base.toml_files import MAX_FILE_SIZE_BYTES, format_settings, parse_settings, parse_toml, read_toml
from pushsum.errors import InvalidInputError
from pushsum.settings import SwarmSettings, decode_setting_values
from tests.fuzzing import fuzz_parser, limit_memory


@pytest.mark.parametrize("settings", [SwarmSettings(), SwarmSettings(round_period_s=1e-05, max_update_norm=1e22)])
def test_settings_round_trip(settings):
    assert parse_settings(tomllib.loads(format_settings(asdict(settings))), "test") == settings


@pytest.mark.parametrize(
    ("stored", "expected"),
    [
        ({"mixing": "groups", "group_size": 3, "share_encoding": "float32", "budget_bytes_per_parameter": 1.0}, {}),
        ({"coarse_step_ratio": 1.2, "relay_bytes_per_parameter": 16.0}, {}),
        ({"coarse_step_ratio": 1.2, "relay_bytes_per_parameter": 8.0}, {"relay_bytes_per_parameter": 8.0}),
        ({"coarse_step_ratio": 0.0001, "relay_bytes_per_parameter": 16.0}, {"relay_bytes_per_parameter": 16.0}),
        ({"mixing": "pairs", "group_size": 48}, {"mixing": "pairs"}),
    ],
)
def test_settings_of_earlier_releases_load_from_toml_and_from_documents(stored, expected):
    assert parse_settings(stored, "test") == decode_setting_values(stored) == SwarmSettings(**expected)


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
        (b'mixing = "shares"', "mixing must be one of auto, pairs"),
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


@pytest.mark.parametrize(
    "text",
    [
        "a." * 50_000 + "a = 1",
        "a." * 20_000 + "a = 1",
        "[" + '\'a\' . "\\""\t.' * 10_000 + "a]",
        "x = {" + "a." * 20_000 + "a = 1}",
        "".join(f"k{index}{'.a' * 20} = 1\n" for index in range(50_000)),
        "a = " + "[" * 40_000,
    ],
    ids=["100 kB key", "40 kB key", "quoted header", "inline table", "many keys", "nested arrays"],
)
def test_expensive_structure_is_refused_in_little_memory(text):
    with limit_memory(), pytest.raises(InvalidInputError, match=r"^source"):
        parse_toml(text.encode(), "source")


@pytest.mark.parametrize("text", [".com .org " * 40, ".[{=" * 15_000], ids=["suffixes", "delimiters"])
@pytest.mark.parametrize(
    "template", ['a = "\\"{}"', "a = '{}'", 'a = """\n""{}\\""""', "a = '''\n'{}'''", "a = 1 # {}", '"{}" = 1']
)
def test_strings_and_comments_do_not_count_as_structure(template, text):
    document = template.format(text)
    assert parse_toml(document.encode(), "source") == tomllib.loads(document)


@pytest.mark.parametrize("value", ['"#"', '"\\\\"', "'\\'", "'\"'", '""', '"""a""""', "'''a''''", '""""\\"""x"""'])
def test_a_long_key_after_any_string_is_refused(value):
    document = f"table = {{first = {value}, {'a.' * 40}a = 1}}"
    assert tomllib.loads(document)
    with pytest.raises(InvalidInputError, match="dotted key"):
        parse_toml(document.encode(), "source")


def test_fuzzed_settings_are_parsed_or_refused():
    samples = [format_settings(asdict(SwarmSettings())).encode(), b'round_period_s = 1\nmixing = "pairs"']
    fuzz_parser(
        lambda data: parse_settings(parse_toml(data, "source"), "source"), samples, InvalidInputError, case_count=500
    )
