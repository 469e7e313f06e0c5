"""Prints where the time of a scenario went, from the `profile.csv` of each machine (`checks.profile_period_s`).

python benchmarks/time_profile.py LOAD_START_UNIX_TIME PROFILE_CSV... [--link-bits-per-s 20e6]

The phases are those of one update a peer. Times count from the start of the load, and are late by up to one period.
Slow peers are left out, except from the latencies.
"""

import argparse
import itertools
from collections import Counter
from dataclasses import dataclass
from pathlib import Path

import numpy as np

# Each phase ends when a sum of columns rises for the first (0) or the last (-1) time. The text says what comes before.
BLOCK_COLUMNS = ("blocks_received", "blocks_settled", "accounts_received")
PHASES = {
    "Update saved": (("update_count",), 0, "its client"),
    "First stripe uploaded": (("uploads",), 0, "an invitation to a batch"),
    "Last stripe uploaded": (("uploads",), -1, "the other stripes' batches"),
    "First block applied": (BLOCK_COLUMNS, 0, "sums to reach an owner, and a block to come back"),
    "Last block applied": (BLOCK_COLUMNS, -1, "the other stripes' blocks"),
}
PERCENTILES = (50, 90, 100)


@dataclass
class PeerProfile:
    machine_index: int
    rows: np.ndarray
    start_time: float

    def find_rise_times(self, columns: tuple[str, ...]) -> np.ndarray:
        """Return the seconds after the start at which the sum of `columns` rose."""
        times = self.rows["status_unix_time"][1:][np.diff(sum(self.rows[name] for name in columns)) > 0]
        return times[times >= self.start_time] - self.start_time

    def find_phase_ends(self) -> np.ndarray:
        ends = [
            times[index] if len(times := self.find_rise_times(columns)) else np.inf
            for columns, index, _ in PHASES.values()
        ]
        return np.maximum.accumulate(ends)

    def compute_increases(self, column: str, times_s: np.ndarray) -> np.ndarray:
        """Return the growth of `column` between consecutive `times_s`. A restart resets a column."""
        time_column = "unix_time" if column.endswith("_s") else "status_unix_time"
        totals = np.cumsum(np.maximum(np.diff(self.rows[column], prepend=0), 0))
        return np.diff(np.interp(self.start_time + times_s, self.rows[time_column], totals))

    def compute_usage(self, times_s: np.ndarray, link_bits_per_s: float) -> dict[str, np.ndarray]:
        """Return the seconds of each activity between consecutive `times_s`."""
        row_times = self.rows["unix_time"]
        disk_totals = np.cumsum(self.rows["is_in_disk_wait"] * np.diff(row_times, prepend=row_times[0]))
        return {
            "Computing": self.compute_increases("cpu_s", times_s),
            "Waiting for a core": self.compute_increases("run_queue_s", times_s),
            "On disk": np.diff(np.interp(self.start_time + times_s, row_times, disk_totals)),
            "Sending": 8 * self.compute_increases("bytes_sent", times_s) / link_bits_per_s,
            "Receiving": 8 * self.compute_increases("bytes_received", times_s) / link_bits_per_s,
        }

    def list_publish_latencies(self) -> list[float]:
        """Return the seconds from each saved update until the peer's own estimate had it. Infinite if it never did."""
        times, saved = self.rows["status_unix_time"], self.rows["update_count"]
        published = np.maximum.accumulate(self.rows["mixed_update_index"])
        indexes = np.arange(saved[0] + 1, saved.max() + 1)
        saved_times = times[np.searchsorted(np.maximum.accumulate(saved), indexes)]
        return list(np.append(times, np.inf)[np.searchsorted(published, indexes)] - saved_times)


def read_profiles(paths: list[Path], start_time: float) -> list[PeerProfile]:
    profiles = []
    for machine_index, path in enumerate(paths):
        header, *lines = path.read_text(encoding="utf-8").splitlines()
        dtype = np.dtype([(name, float) for name in header.split(",")])
        rows = np.loadtxt(lines, dtype, delimiter=",", ndmin=1)
        rows = rows[np.argsort(rows["peer"], kind="stable")]
        groups = np.split(rows, np.flatnonzero(np.diff(rows["peer"])) + 1)
        profiles += [PeerProfile(machine_index, group, start_time) for group in groups]
    return profiles


def print_table(header: list[str], rows: list[list[object]]) -> None:
    for cells in (header, ["---"] * len(header), *rows):
        print("| " + " | ".join(f"{cell:.1f}" if isinstance(cell, float) else str(cell) for cell in cells) + " |")
    print()


def compute_percentiles(values: np.ndarray | list[float], percentiles: tuple[int, ...] = PERCENTILES) -> list[float]:
    return list(np.percentile(values, percentiles, method="inverted_cdf"))


def print_phases(profiles: list[PeerProfile], link_bits_per_s: float) -> None:
    ends = np.array([profile.find_phase_ends() for profile in profiles])
    rows = [[name, *compute_percentiles(column)] for name, column in zip(PHASES, ends.T, strict=True)]
    print_table(["Phase, s", "Half", "90%", "Last"], rows)
    (cutoff_s,) = compute_percentiles(ends[:, -1], (90,))
    if cutoff_s == np.inf:
        return
    bounds = np.minimum(np.column_stack([np.zeros(len(ends)), ends, np.full(len(ends), np.inf)]), cutoff_s)
    usages = [profile.compute_usage(each, link_bits_per_s) for profile, each in zip(profiles, bounds, strict=True)]
    means = {name: np.mean([usage[name] for usage in usages], axis=0) for name in usages[0]}
    means = {"Mean s": np.diff(bounds).mean(axis=0), **means}
    names = [*(f"Needs {text}" for *_, text in PHASES.values()), "Finished"]
    rows = [[name, *(each[index] for each in means.values())] for index, name in enumerate(names)]
    print_table(["Up to the 90%", *means], [*rows, ["All", *(each.sum() for each in means.values())]])

    order, rows = np.argsort(ends[:, -1], kind="stable"), []
    for name, start, stop in (("First 90%", 0, 0.9), ("Last 10%", 0.9, 1), ("Last 1%", 0.99, 1)):
        indexes = order[int(start * len(order)) : int(stop * len(order))]
        machine_counts = Counter(profiles[index].machine_index for index in indexes)
        top_fraction = sum(count for _, count in machine_counts.most_common(3)) / len(indexes)
        totals = [float(np.mean([usages[index][key].sum() for index in indexes])) for key in usages[0]]
        rows.append([name, *totals, f"{top_fraction:.0%}"])
    print_table(["Peers, s up to the 90%", *usages[0], "On their 3 most common machines"], rows)


def print_latencies(profiles: list[PeerProfile]) -> None:
    rows = []
    for slowdown in sorted({profile.rows["slowdown"][0] for profile in profiles}):
        group = (profile for profile in profiles if profile.rows["slowdown"][0] == slowdown)
        if latencies := list(itertools.chain.from_iterable(profile.list_publish_latencies() for profile in group)):
            finite = [each for each in latencies if each < np.inf]
            percentiles = compute_percentiles(finite or [np.inf], (50, 99, 100))
            rows.append([f"{slowdown:g}", len(latencies), len(latencies) - len(finite), *percentiles])
    print_table(["Slowdown", "Updates", "Not seen published", "Median s to publish", "p99", "Last"], rows)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("load_start_unix_time", type=float)
    parser.add_argument("paths", type=Path, nargs="+")
    parser.add_argument("--link-bits-per-s", type=float, default=20e6)
    arguments = parser.parse_args()
    profiles = read_profiles(arguments.paths, arguments.load_start_unix_time)
    print_phases([profile for profile in profiles if profile.rows["slowdown"][0] == 1], arguments.link_bits_per_s)
    print_latencies(profiles)


if __name__ == "__main__":
    main()
