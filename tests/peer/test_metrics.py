import dataclasses
import re
import shutil
import subprocess

import pytest
from prometheus_client.parser import text_string_to_metric_families

from pushsum import Status
from pushsum.peer.metrics import format_fleet_metrics, format_metrics
from tests.metrics.support import MARKUP_NAMES, create_fleet_metrics
from tests.peer.support import wait_for_average


@dataclasses.dataclass(frozen=True)
class ExtendedStatus(Status):
    new_relay_count: int = 1
    new_retry_count: int = 2
    new_batch_count: int = 3
    new_age_s: float = float("inf")
    new_optional_value: float | None = None


@pytest.fixture
def metrics_text(open_peer):
    first = open_peer(value=1)
    wait_for_average([first, open_peer(value=3, seeds=[first.address])], 2)
    status = ExtendedStatus(**dataclasses.asdict(first.get_status()))
    status.counters.update({"New-Event": 1})
    return format_metrics(status, {"certificate_expiry_timestamp_s": 1.8e9}) + format_fleet_metrics(
        create_fleet_metrics(MARKUP_NAMES)
    )


def test_every_field_and_counter_gets_help_and_a_conventional_name(metrics_text):
    families = list(text_string_to_metric_families(metrics_text))
    values = {family.samples[0].name.removeprefix("pushsum_"): family.samples[0].value for family in families}
    assert all(family.documentation for family in families)
    assert len(values) == len(families)
    assert [name for name in values if re.search("_(count|sum|bucket|s|us)$", name)] == []
    expected = {"new_relays": 1, "new_retries": 2, "new_batches": 3, "new_event_total": 1}
    assert expected.items() <= values.items()


def test_real_fields_and_counters_have_written_help(metrics_text):
    generated = re.findall(r"HELP pushsum_(\w+) .*, (?:from the peer's|in total since)", metrics_text)
    assert {name.partition("_")[0] for name in generated} == {"new"}, generated


@pytest.mark.skipif(not shutil.which("promtool"), reason="Prometheus's promtool is not installed")
def test_promtool_accepts_the_metrics(metrics_text):
    subprocess.run(["promtool", "check", "metrics"], input=metrics_text, text=True, check=True)


def test_a_fleet_metrics_name_is_a_label_value(metrics_text):
    families = {family.name: family for family in text_string_to_metric_families(metrics_text)}
    samples = families["pushsum_fleet_metric_mean"].samples
    assert {sample.labels["name"]: sample.value for sample in samples} == dict.fromkeys(MARKUP_NAMES, 0.25)
    assert families["pushsum_fleet_peers"].samples[0].value == 1000
