import base64
import html
import io
import json
import re
from dataclasses import replace
from xml.etree import ElementTree

import pytest
from click.testing import CliRunner
from rich.console import Console

from pushsum import Client, Peer
from pushsum.cli.main import main
from pushsum.cli.metrics import build_view
from pushsum.peer.metrics import format_fleet_metrics
from tests.metrics.support import MARKUP_NAMES, create_fleet_metrics
from tests.peer.support import create_model


def render_view(metrics):
    console = Console(width=80, file=io.StringIO())
    console.print(build_view(metrics))
    return console.file.getvalue()


def test_watching_through_a_seed_outlives_the_peer(swarm_factory, start_command, tmp_path):
    swarm = swarm_factory(metrics_window_s=1)
    with Peer(
        tmp_path / "data", credentials=swarm.enroll_device(), model=create_model(1), listen="127.0.0.1:0"
    ) as peer:
        arguments = ["metrics", "--credentials", str(swarm.enroll_device()), "--seed", peer.address]
        results = map(json.loads, start_command(*arguments, "--watch", "--interval-s", 0.2).stdout)
        while not (windows := [each for each in next(results).get("windows", ()) if each["metrics"]]):
            peer.record_metric("loss", 2.5, example_count=4)
        assert (windows[0]["peer_count"], windows[0]["metrics"]["loss"]["mean"]) == (1, 2.5)
        assert "\npushsum_fleet_peers 1.0\n" in CliRunner().invoke(main, [*arguments, "--prometheus"]).stdout
    assert any(result.get("error_type") == "PeerUnavailableError" for result in results)


def test_the_view_fits_a_standard_terminal_and_keeps_names_as_text():
    names = [*MARKUP_NAMES, *(f"loss {index}" for index in range(11))]
    text = render_view(create_fleet_metrics(names, window_count=100))
    assert len(text.splitlines()) <= 24
    assert all(expected in text for expected in (*names, "1,000", "99.0%", "2.0 MB", "ended 120 s ago"))


@pytest.mark.parametrize(
    ("encoding", "expected_name"),
    [("utf-8", "éя"), ("latin-1", r"é\u044f"), ("cp1251", r"\xe9я"), ("ascii", r"\xe9\u044f")],
)
def test_the_table_is_printed_in_any_encoding(monkeypatch, encoding, expected_name):
    monkeypatch.setattr(Client, "get_fleet_metrics", lambda *_: create_fleet_metrics(["éя"], window_count=30))
    result = CliRunner(charset=encoding).invoke(main, ["metrics", "api.sock"], catch_exceptions=False)
    assert expected_name in result.stdout
    assert ("▁" if encoding == "utf-8" else "_") * 24 in result.stdout


def test_a_path_that_the_encoding_lacks_does_not_fail_a_command(tmp_path):
    result = CliRunner(charset="latin-1").invoke(main, ["init", str(tmp_path / "я")], catch_exceptions=False)
    assert result.exit_code == 0 and r"\u044f" in result.stdout


def test_the_view_and_the_gauges_show_a_split_fleet():
    metrics = create_fleet_metrics(["loss"])
    assert "split" not in render_view(metrics)
    metrics = replace(metrics, windows=(replace(metrics.latest_window, split_fraction=0.25),))
    assert "The fleet is split: 25.0%" in render_view(metrics)
    assert "\npushsum_fleet_split_ratio 0.25\n" in format_fleet_metrics(metrics)


def test_the_view_dates_a_metric_that_the_latest_window_lacks():
    metrics = create_fleet_metrics(["accuracy"])
    windows = (*metrics.windows[:-1], replace(metrics.latest_window, metrics={}, has_omitted_names=True))
    text = render_view(replace(metrics, windows=windows))
    assert all(expected in text for expected in ("accuracy (180 s ago)", "omitted"))
    assert "No window" in render_view(replace(metrics, windows=()))


@pytest.mark.parametrize("window_count", [0, 1, 40])
def test_the_report_has_a_curve_for_each_metric_and_no_markup_from_names(
    window_count, run_command, monkeypatch, tmp_path
):
    monkeypatch.setattr(Client, "get_fleet_metrics", lambda *_: create_fleet_metrics(MARKUP_NAMES, window_count))
    assert run_command("metrics", "api.sock", "--report", tmp_path / "fleet.html")["window_count"] == window_count
    page = (tmp_path / "fleet.html").read_text("utf-8")
    images = re.findall(r'base64,(.*?)"', page)
    assert "<script" not in page
    assert len([ElementTree.fromstring(base64.b64decode(each)) for each in images]) == (8 if window_count else 0)
    assert all(name in html.unescape(page) for name in (MARKUP_NAMES if window_count else ["No window"]))


def test_a_report_does_not_replace_another_kind_of_file(run_command, credentials_path):
    assert "already exists" in run_command("metrics", "api.sock", "--report", credentials_path, exit_code=1)["message"]
