"""Plot the costs of a peer against the swarm's size, from results of `benchmarks/step_latency.py`.

python benchmarks/plot_scaling.py OUTPUT.png RESULT.json...
"""

import json
import sys
from pathlib import Path

from matplotlib.figure import Figure

# By title, the key and the label of each line.
PANELS = {
    "Step latency, rounds": {"p50_rounds": "p50", "p99_rounds": "p99"},
    "Messages per peer and round": {"messages_per_peer_round": "mean"},
    "CPU ms per peer and round": {"cpu_ms_per_peer_round": "mean"},
    "Connections": {"mean_connection_count": "mean", "max_connection_count": "busiest peer"},
    "Control bytes per round": {"control_bytes_per_peer_round": "mean", "max_control_bytes_per_round": "busiest peer"},
    "State bytes per peer": {"state_bytes": "one peer"},
}


def main() -> None:
    output_path, *result_paths = sys.argv[1:]
    results = sorted((json.loads(Path(path).read_text()) for path in result_paths), key=lambda each: each["peer_count"])
    figure = Figure(figsize=(12, 5.6), layout="constrained")
    for axes, (title, lines) in zip(figure.subplots(2, len(PANELS) // 2).flat, PANELS.items(), strict=True):
        for key, label in lines.items():
            axes.semilogx([each["peer_count"] for each in results], [each[key] for each in results], "o-", label=label)
        axes.set(title=title, xlabel="Peers")
        if "bytes" in title:
            axes.set_yscale("log")
        else:
            axes.set_ylim(0, 1.15 * axes.get_ylim()[1])
        axes.legend()
        axes.grid(alpha=0.3)
    figure.savefig(output_path, dpi=80)


if __name__ == "__main__":
    main()
