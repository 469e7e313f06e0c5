"""Writes a run's summary and timeline as one HTML file."""

import os
from collections.abc import Mapping

from pushsum.reports.page import write_page
from pushsum.testing.reports.plots import render_plots
from pushsum.testing.reports.timeline import Timeline


def write_report(path: str | os.PathLike[str], title: str, summary: Mapping[str, object], timeline: Timeline) -> None:
    write_page(path, title, summary, render_plots(timeline), timeline.events)
