import base64
import math
import re
from xml.etree import ElementTree

import pytest

from pushsum.errors import InvalidInputError
from pushsum.reports.page import format_value
from pushsum.testing.reports.html import write_report
from pushsum.testing.reports.timeline import Timeline


def render_page(tmp_path, timeline, title="Run", summary=None):
    write_report(tmp_path / "report.html", title, summary or {}, timeline)
    return (tmp_path / "report.html").read_text(encoding="utf-8")


def parse_plots(page):
    images = re.findall(r'alt="(.*?) over time" src="data:image/svg\+xml;base64,(.*?)"', page)
    return {title: ElementTree.fromstring(base64.b64decode(data)) for title, data in images}


def test_report_plots_only_the_recorded_series_and_has_no_external_resources(tmp_path):
    timeline = Timeline()
    for index in range(5):
        timeline.add_sample(index, error=10.0**-index, joined_weight=4, live_weight=3, departed_weight=1)
    timeline.add_event(2.0, "kill peer 3")
    page = render_page(tmp_path, timeline, summary={"peer_count": 12000, "promises": {"saved": True}})
    assert list(parse_plots(page)) == ["Relative error of the worst peer", "Weight ledger", "Faults and events"]
    assert "12,000" in page
    assert "kill peer 3" in page
    assert "http:" not in page
    assert "https:" not in page


def test_user_text_stays_text(tmp_path):
    text = "<script>$\\x{$日"
    timeline = Timeline()
    timeline.add_event(1.0, text)
    page = render_page(tmp_path, timeline, title=text, summary={text: text, "list": [text], "table": {text: text}})
    assert "<script>" not in page
    assert "&lt;script&gt;" in page
    assert text[:12] in "".join(parse_plots(page)["Faults and events"].itertext())


@pytest.mark.filterwarnings("error")
@pytest.mark.parametrize("value", [0.0, math.nan, math.inf])
def test_degenerate_values_are_plotted_without_warnings(tmp_path, value):
    timeline = Timeline()
    timeline.add_sample(0.0, error=value, loss=value, bytes_sent=value)
    assert len(parse_plots(render_page(tmp_path, timeline))) == 3


def test_unwritable_path_is_named(tmp_path):
    with pytest.raises(InvalidInputError, match=r"cannot write the report to .*absent"):
        write_report(tmp_path / "absent" / "report.html", "Run", {}, Timeline())


def test_a_nested_mapping_is_formatted_value_by_value():
    assert format_value({"first_median": 1 / 3, "maximum": 20000}) == "first median 0.333333; maximum 20,000"
