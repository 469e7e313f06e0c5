from dataclasses import asdict, fields

import numpy as np
import pytest
from click.testing import CliRunner

from pushsum import InvalidInputError, Peer
from pushsum.cli.main import main
from pushsum.cli.output import convert_to_json, format_fields
from pushsum.identity.credentials import load_credentials
from pushsum.settings import SwarmSettings


@pytest.fixture(autouse=True)
def use_temporary_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def test_init_enroll_renew_and_revoke(run_command):
    swarm = run_command("init", "swarm", "--round-period-s", "0.5", "--max-update-norm", "3")
    assert swarm["settings"] == asdict(SwarmSettings(round_period_s=0.5, max_update_norm=3.0))
    devices = run_command("enroll", "swarm", "a", "b", "--output-directory", "keys", "--validity-days", "40")["devices"]
    assert [device["path"] for device in devices] == ["keys/a.credentials", "keys/b.credentials"]
    old = load_credentials("keys/a.credentials")
    assert (old.swarm_id, old.name, asdict(old.settings)) == (swarm["swarm_id"], "a", swarm["settings"])
    run_command("renew", "swarm", "a", "--output", "keys/a.credentials")
    assert load_credentials("keys/a.credentials").identity.expires_at > old.identity.expires_at
    assert run_command("revoke", "swarm", "a")["number"] == 1
    assert run_command("renew", "swarm", "a", exit_code=1)["error_type"] == "CredentialsError"


def test_init_has_an_option_for_every_setting():
    help_text = CliRunner().invoke(main, ["init", "--help"]).output
    assert all(f"--{field.name.replace('_', '-')}" in help_text for field in fields(SwarmSettings))


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (["init", "swarm"], "already exists"),
        (["init", "other", "--round-period-s", "nan"], "round_period_s must be"),
        (["enroll", "absent", "a"], "`pushsum init` creates one"),
        (["enroll", "swarm", "a", "a"], "'a' is repeated"),
        (["enroll", "swarm", "a", "b", "--output", "file"], "single NAME"),
        (["revoke", "swarm", "a"], "not enrolled"),
        (["audit", "swarm", "./swarm"], "swarm is repeated"),
        (["simulate", "--peers", "4", "--slowdown", "0.5"], "slowdown must be finite and at least 1"),
        (["status", "absent.sock"], "no response from a peer"),
        (["status", "swarm"], "swarm.sock by default"),
        (["submit", "absent.sock", "swarm/swarm.toml", "--update-id", "1"], "another format"),
        (["export", "absent.sock", "swarm/authority.pem"], "--overwrite"),
        (["peer", "data", "--credentials", "swarm/swarm.toml", "--dial-only"], "`pushsum enroll` writes them"),
    ],
)
def test_errors_are_one_line_and_change_nothing(run_command, tmp_path, arguments, message):
    run_command("init", "swarm")
    paths = set(tmp_path.rglob("*"))
    assert message in run_command(*arguments, exit_code=1)["message"]
    result = CliRunner().invoke(main, arguments, catch_exceptions=False)
    assert (result.exit_code, result.stdout, result.stderr.count("\n")) == (1, "", 1)
    assert set(tmp_path.rglob("*")) == paths


def test_peer_refuses_the_swarm_directory_as_its_data_directory(run_command, tmp_path):
    run_command("init", "swarm")
    run_command("enroll", "swarm", "a")
    paths = set(tmp_path.rglob("*"))
    with pytest.raises(InvalidInputError, match="is a swarm directory"):
        Peer("swarm", credentials="a.credentials", model={"w": np.zeros(3)}, listen=None)
    assert set(tmp_path.rglob("*")) == paths


def test_output_is_valid_json_and_printable_text():
    assert convert_to_json({"error": float("nan"), "items": (1, 2.5)}) == {"error": None, "items": [1, 2.5]}
    assert format_fields({"a": True, "group": {"b": "\x1b[2J"}, "c": ["x", "y"], "d": [1] * 9}).splitlines() == [
        "a      yes",
        "group",
        "  b    \\x1b[2J",
        "c      x",
        "       y",
        "d      1 1 1 1 1 ... (9 values)",
    ]


def test_listed_integers_keep_every_digit():
    assert format_fields({"failed_seeds": [1234567, 1234568]}) == "failed_seeds  1234567 1234568"


@pytest.mark.parametrize("start_time", ["nan", "inf", "1.8e12"])
def test_run_refuses_a_start_time_that_is_never_reached(run_command, tmp_path, start_time):
    (tmp_path / "scenario.toml").write_text("peer_count = 2")
    assert "--start-time" in run_command("run", "scenario.toml", "--start-time", start_time, exit_code=1)["message"]


def test_enrollment_and_renewal_with_a_device_held_key(swarm, run_command, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    serial_numbers = set()
    for command in ("enroll", "renew"):
        run_command("request", "phone")
        (device,) = run_command(command, swarm.directory, "phone", "--request", "phone.csr")["devices"]
        assert run_command("install", device["path"]) == device | {"path": "phone.credentials"}
        serial_numbers.add(load_credentials("phone.credentials").identity.serial_number)
    assert len(serial_numbers) == 2
    for arguments in (["request", "phone"], ["renew", swarm.directory, "phone", "--request", "phone.csr"]):
        for path in ("phone.key", "phone.credentials"):
            content = (tmp_path / path).read_bytes()
            assert "key" in run_command(*arguments, "-o", path, exit_code=1)["message"]
            assert (tmp_path / path).read_bytes() == content


def test_init_takes_the_former_name_of_the_default_mixing(run_command, tmp_path):
    assert run_command("init", tmp_path / "swarm", "--mixing", "groups")["settings"]["mixing"] == "auto"
