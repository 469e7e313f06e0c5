import json
import math
import sys
import urllib.request

import numpy as np
import pytest
from click.testing import CliRunner

import pushsum
from pushsum.cli.main import main
from pushsum.reports.watch_directory import Sample, WatchDirectory
from pushsum.reports.watch_page import write_watch_page
from pushsum.reports.watcher import Watcher
from pushsum.tensors.safetensors_io import read_safetensors
from tests.metrics.support import MARKUP_NAMES, create_fleet_metrics

FUNCTION_NAME = f"{__name__}:compute_loss"
# By the value of the model, for those whose loss is not that value.
FAILURES = {-1: lambda: math.nan, -2: lambda: -math.inf, -3: lambda: 1 / 0, -4: sys.exit, -5: lambda: "<b>0"}


def compute_loss(tensors):
    print("This must not reach standard output.")
    value = float(tensors["w"][0])
    tensors["w"][:] = 99
    return FAILURES.get(value, lambda: value)()


@pytest.fixture
def peer(swarm, tmp_path):
    options = {"credentials": swarm.enroll_device(), "listen": "127.0.0.1:0"}
    with pushsum.Peer(tmp_path / "data", model={"w": np.full(4, 5.0)}, **options) as opened:
        yield opened


@pytest.fixture
def list_arguments(credentials_path, tmp_path, monkeypatch):
    monkeypatch.setattr(sys, "path", list(sys.path))
    options = "--credentials", credentials_path, "--output-directory", tmp_path / "out", "--evaluate", FUNCTION_NAME
    return lambda address: ["watch", *map(str, options), "--metrics-listen", "127.0.0.1:0", "--seed", address]


def test_only_a_lower_loss_replaces_the_best_checkpoint(
    peer, swarm, list_arguments, unreachable_address, tmp_path, monkeypatch
):
    def take_sample(address):
        result = CliRunner().invoke(main, [*list_arguments(address), "--sample-count", "1", "--json"])
        assert result.exit_code == 0, result.output
        _, sample = map(json.loads, result.stdout.splitlines())
        return sample

    def take_generation_sample(value):
        peer.install_generation(pushsum.sign_generation(swarm.directory, {"w": np.full(4, float(value))}))
        sample = take_sample(peer.address)
        assert read_safetensors(directory / "latest.safetensors")["w"].tolist() == [value] * 4
        return sample

    monkeypatch.setattr("pushsum.reports.watch_page._render_plots", lambda _: {})
    directory = tmp_path / "out"
    assert {"loss": 5, "is_best": True, "member_count": 1, "errors": []}.items() <= take_sample(peer.address).items()
    best_data = (directory / "best.safetensors").read_bytes()
    for value in FAILURES:
        sample = take_generation_sample(value)
        assert sample["loss"] is None
        assert [each.split(":")[0] for each in sample["errors"]] == ["evaluation"]
    assert "&lt;b&gt;0" in (directory / "report.html").read_text()
    assert "PeerUnavailableError" in take_sample(unreachable_address)["errors"][0]
    assert len(json.loads((directory / "history.json").read_text())["samples"]) == 7
    (directory / "history.json").unlink()
    assert [take_generation_sample(value)["is_best"] for value in (6, 5)] == [False, False]
    assert (directory / "best.safetensors").read_bytes() == best_data
    assert take_generation_sample(4)["is_best"]
    assert read_safetensors(directory / "best.safetensors")["w"].tolist() == [4] * 4
    assert (directory / "best-generation-0.safetensors").read_bytes() == best_data
    assert peer.get_status().member_count == 1


def test_a_device_that_alternates_steps_and_plain_updates_is_active_after_each(swarm, tmp_path):
    """W1162. After a restart, the labels of plain updates are far above those of steps."""
    options = {"credentials": swarm.enroll_device(), "listen": "127.0.0.1:0", "model": {"w": np.ones(4)}}
    pushsum.Peer(tmp_path / "data", **options).close()
    with pushsum.Peer(tmp_path / "data", **options) as peer:
        directory = WatchDirectory(tmp_path, "swarm", FUNCTION_NAME)
        watcher = Watcher(directory, compute_loss, options["credentials"], [peer.address], 30)
        watcher.take_sample()
        for index, as_step in enumerate([False, True, True, False, True]):
            peer.wait_for_estimate(
                mixed_after=peer.submit_update(options["model"], update_id=str(index), as_step=as_step)
            )
            assert [watcher.take_sample().training_count for _ in range(2)] == [1, 0]


def test_a_watcher_serves_gauges_and_outlives_the_swarm(peer, list_arguments, start_command, run_command):
    def read_gauges():
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(f"http://{address}/metrics") as response:
            return response.read().decode()

    arguments = list_arguments(peer.address)
    process = start_command(*arguments, "--interval-s", 0.01)
    results = map(json.loads, process.stdout)
    address = next(results)["metrics_address"]
    assert next(each for each in results if each["training_count"] is not None)["training_count"] == 0
    assert "\npushsum_watch_loss 5.0\n" in read_gauges()
    assert "in use by another watcher" in run_command(*arguments, exit_code=1)["message"]
    peer.submit_update({"w": np.ones(4)}, update_id="update")
    assert next(each for each in results if each["training_count"])["training_count"] == 1
    peer.close()
    next(each for each in results if each["loss"] is None)
    assert "\npushsum_watch_best_loss 5.0\n" in (text := read_gauges())
    assert "\npushsum_watch_loss " not in text
    process.terminate()
    process.communicate()
    assert process.returncode == 0


@pytest.mark.parametrize(
    ("option", "value", "expected_text"),
    [
        ("--evaluate", "evaluate.py", "must be MODULE:FUNCTION"),
        ("--evaluate", "missing_module:score", "No module named 'missing_module'"),
        ("--evaluate", "math:missing", "has no attribute 'missing'"),
        ("--evaluate", "math:pi", "must be callable"),
        ("--evaluate", "math:sqrt", "pass another --output-directory"),
        ("--interval-s", "nan", "--interval-s must be positive"),
        ("--timeout-s", "-1", "--timeout-s must be a non-negative"),
        ("--seed", "no-port", "no-port"),
        ("--metrics-listen", "{address}", "cannot listen on --metrics-listen"),
        ("--output-directory", "{credentials}", "cannot open --output-directory"),
    ],
)
def test_invalid_options_are_refused(
    list_arguments, run_command, swarm, credentials_path, unreachable_address, tmp_path, option, value, expected_text
):
    (tmp_path / "out").mkdir()
    directory = WatchDirectory(tmp_path / "out", swarm.swarm_id, FUNCTION_NAME)
    directory.save_checkpoints(pushsum.Estimate({"w": np.ones(4)}, 0, True), Sample(0.0, loss=1.0))
    value = value.format(address=unreachable_address, credentials=credentials_path)
    assert expected_text in run_command(*list_arguments(unreachable_address), option, value, exit_code=1)["message"]


@pytest.mark.parametrize("file_name", ["best.safetensors", "history.json"])
def test_a_damaged_file_is_named_and_kept(list_arguments, run_command, unreachable_address, tmp_path, file_name):
    (tmp_path / "out").mkdir()
    (tmp_path / "out" / file_name).write_text("[]")
    assert file_name in run_command(*list_arguments(unreachable_address), exit_code=1)["message"]
    assert (tmp_path / "out" / file_name).read_text() == "[]"


def test_the_page_plots_a_resumed_history(tmp_path):
    directory = WatchDirectory(tmp_path, "swarm", FUNCTION_NAME)
    for _ in range(2):
        directory.add_windows(create_fleet_metrics(MARKUP_NAMES[:2], window_count=40), 1.8e9)
    directory.samples.extend(Sample(1.8e9 + index, index // 2, 0, 0.5, 10.0**index, False, 9, 3) for index in range(5))
    directory.save_history()
    write_watch_page(directory := WatchDirectory(tmp_path, "swarm", FUNCTION_NAME))
    assert len(directory.list_windows()) == 40
    assert directory.report_path.read_text().count("<img ") == 10
