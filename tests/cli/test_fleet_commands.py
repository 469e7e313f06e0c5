"""`pushsum publish` and `pushsum configure`, against a `pushsum peer` process."""

import json
import shutil

import httpx
import numpy as np
import pytest
import safetensors.numpy
from click.testing import CliRunner

from pushsum import Client, GenerationMismatchError, StaleUpdateError, Trainer
from pushsum.cli.main import main
from pushsum.fleet.signed_settings import decode_settings
from pushsum.identity.credentials import load_credentials


@pytest.fixture
def start_peer(start_command, credentials_path, tmp_path, monkeypatch):
    """Return a function that runs the same command line each time. The peer's socket is data.sock."""
    monkeypatch.chdir(tmp_path)
    for name, size in (("model", 2), ("larger", 3)):
        safetensors.numpy.save_file({"w": np.full(size, size, np.float16), "steps": np.array(2**40 + 1)}, name)

    def start_process():
        process = start_command("peer", "data", "--credentials", credentials_path, "--dial-only", "--model", "model")
        assert json.loads(process.stdout.readline())["pid"]
        return process

    return start_process


def test_publish_rolls_back_and_then_changes_the_schema(start_peer, run_command, swarm):
    process, client = start_peer(), Client("data.sock")
    base = client.get_estimate()
    run_command("submit", "data.sock", "model", "--update-id", "poison")
    assert run_command("publish", swarm.directory, "model", "--socket", "data.sock")["number"] == 1
    estimate = client.wait_for_estimate()
    assert (estimate.generation, estimate.tensors["w"].tolist(), estimate.tensors["steps"]) == (1, [2, 2], 2**40 + 1)
    with pytest.raises(StaleUpdateError):
        client.submit_update(base.tensors, update_id="late", base=base)
    result = run_command("submit", "data.sock", "model", "--update-id", "late", "--generation", 0, exit_code=1)
    assert result["error_type"] == "StaleUpdateError"

    trainer = Trainer(client, {name: values.copy() for name, values in base.tensors.items()})
    arguments = ("publish", swarm.directory, "larger", "--socket", "data.sock")
    assert "--allow-schema-change" in run_command(*arguments, exit_code=1)["message"]
    run_command(*arguments, "--allow-schema-change")
    with pytest.raises(GenerationMismatchError):
        trainer.step()
    process.kill()
    process.wait()
    start_peer()
    assert client.wait_for_estimate().tensors["w"].tolist() == [3, 3, 3]


def test_files_are_installed_over_http_and_an_old_swarm_directory_is_reported(start_peer, run_command, swarm):
    start_peer()
    shutil.copytree(swarm.directory, "backup")
    generation_path = run_command("publish", swarm.directory, "model", "--number", 5)["path"]
    (swarm.directory / "swarm.toml").write_bytes(b'\xef\xbb\xbfround_period_s = 0.1\r\n[app]\r\nname = "\xc3\xa9"\r\n')
    settings_path = run_command("configure", swarm.directory)["path"]
    with httpx.Client(transport=httpx.HTTPTransport(uds="data.sock"), base_url="http://localhost/v1") as client:
        for route, path, number in (("/generation", generation_path, 5), ("/settings", settings_path, 2)):
            with open(path, "rb") as file:
                assert client.put(route, content=file.read()).json() == {"number": number}
    settings = Client("data.sock").get_settings()
    assert (settings.version, settings.swarm.round_period_s, settings.app) == (2, 0.1, {"name": "é"})
    assert run_command("configure", swarm.directory, "--socket", "data.sock")["number"] == 2
    assert "--number 3" in run_command("configure", "backup", "--socket", "data.sock", exit_code=1)["message"]
    assert "--number 6" in run_command("publish", "backup", "model", "--socket", "data.sock", exit_code=1)["message"]


@pytest.mark.parametrize(
    "value", [["клавиатура"] * 2800, "😀" * 16_000, [0] * 32_000, "." * 65_000], ids=["words", "emoji", "zeros", "dots"]
)
def test_an_app_table_within_the_limit_reaches_the_peer_and_new_credentials(start_peer, run_command, swarm, value):
    start_peer()
    text = json.dumps(value, ensure_ascii=False, separators=(",", ":"))
    (swarm.directory / "swarm.toml").write_text(f"[app]\nvalue = {text}\n", encoding="utf-8")
    run_command("configure", swarm.directory, "--socket", "data.sock")
    assert Client("data.sock").get_settings().app == {"value": value}
    assert decode_settings(load_credentials(swarm.enroll_device()).signed_settings).app == {"value": value}


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("app = 1", "app must be a table"),
        ("[app]\nround_period_s = 1", "round_period_s is a swarm setting"),
        ("[app]\nstart = 2030-01-01", "app.start must be a JSON value"),
        ("[app]\nrates = [nan]", "app.rates must be a JSON value"),
        pytest.param(f'[app]\ntext = "{"x" * 70_000}"', "the limit is 65536", id="large"),
        ("round_period_s = 0", "round_period_s must be a positive"),
    ],
)
def test_invalid_settings_are_not_signed(run_command, swarm, text, message):
    signed_data = (swarm.directory / "settings.signed").read_bytes()
    (swarm.directory / "swarm.toml").write_text(text)
    assert message in run_command("configure", swarm.directory, exit_code=1)["message"]
    assert (swarm.directory / "settings.signed").read_bytes() == signed_data


@pytest.mark.parametrize(
    ("value", "options", "message"),
    [(np.nan, (), "must be finite"), (1.0, ("--number", 0), "number must be from 1"), (1.0, ("-o", "."), "exists")],
)
def test_invalid_generation_is_not_signed(run_command, swarm, tmp_path, value, options, message):
    safetensors.numpy.save_file({"w": np.full(2, value)}, tmp_path / "model")
    assert message in run_command("publish", swarm.directory, tmp_path / "model", *options, exit_code=1)["message"]
    assert not (swarm.directory / "generation.signed").exists()


def test_a_checkpoint_is_converted_offline_and_a_mismatch_is_not_signed(start_peer, run_command, swarm, tmp_path):
    start_peer()
    arguments = ("publish", swarm.directory, "checkpoint", "--schema-from", "model")
    others = {"steps": np.array(7, np.int32), "mask": np.array([-np.inf])}
    for values, message in ((np.ones(3, np.float16), "has shape (3,)"), (np.ones(2), "has dtype float64")):
        safetensors.numpy.save_file({"module.w": values} | others, "checkpoint")
        assert message in run_command(*arguments, exit_code=1)["message"]
    safetensors.numpy.save_file({"module.w": np.full(2, 5, np.float16)} | others, "checkpoint")
    result = run_command(*arguments, "--omit", "mask")
    assert (result["number"], result["source_names"], result["omitted_names"]) == (1, {"w": "module.w"}, ["mask"])
    Client("data.sock").install_generation((tmp_path / result["path"]).read_bytes())
    np.testing.assert_equal(Client("data.sock").wait_for_estimate().tensors, {"w": [5, 5], "steps": 7})


def test_publish_reports_a_peer_that_cannot_pass_the_generation_on_yet(start_peer, swarm):
    start_peer()
    result = CliRunner().invoke(main, ["publish", str(swarm.directory), "model", "--socket", "data.sock"])
    assert result.exit_code == 0 and "has no connection" in result.output


def test_an_update_that_names_no_generation_is_refused_after_a_publish_and_a_restart(start_peer, run_command, swarm):
    process = start_peer()
    receipt = run_command("submit", "data.sock", "model", "--update-id", "saved")
    run_command("publish", swarm.directory, "model", "--socket", "data.sock")
    process.kill()
    process.wait()
    start_peer()
    assert run_command("submit", "data.sock", "model", "--update-id", "saved") == receipt
    arguments = ("submit", "data.sock", "model", "--update-id", "new")
    assert "names no generation" in run_command(*arguments, exit_code=1)["message"]
    with httpx.Client(transport=httpx.HTTPTransport(uds="data.sock")) as client, open("model", "rb") as file:
        assert client.post("http://localhost/v1/updates?update_id=new", content=file.read()).status_code == 409
    assert run_command(*arguments, "--generation", 1)["generation"] == 1
