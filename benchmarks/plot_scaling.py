"""Plot the cost per peer against the swarm's size, from results of `pushsum simulate --peers N --json`.

python benchmarks/plot_scaling.py OUTPUT.png RESULT.json...
"""

import json
import sys
from pathlib import Path

from matplotlib.figure import Figure

PANELS = {
    "rounds": "Rounds to 1e-3",
    "messages_per_peer_round": "Messages per peer and round",
    "cpu_ms_per_peer_round": "CPU ms per peer and round",
    "mean_state_bytes": "State bytes per peer",
}


def main() -> None:
    output_path, *result_paths = sys.argv[1:]
    results = sorted((json.loads(Path(path).read_text()) for path in result_paths), key=lambda each: each["peer_count"])
    figure = Figure(figsize=(12, 2.8), layout="constrained")
    for axes, (key, title) in zip(figure.subplots(1, len(PANELS)), PANELS.items(), strict=True):
        values = [result[key] for result in results]
        axes.semilogx([result["peer_count"] for result in results], values, marker="o")
        axes.set(title=title, xlabel="Peers", ylim=(0, 1.2 * max(values)))
        axes.grid(alpha=0.3)
    figure.savefig(output_path, dpi=80)


if __name__ == "__main__":
    main()
