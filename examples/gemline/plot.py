"""Plot perplexity against bytes sent, from the output of compare.py."""

import json

import click
from matplotlib.figure import Figure


@click.command(help=__doc__)
@click.argument("result_file", type=click.File())
@click.argument("image_path")
def main(result_file, image_path):
    result = json.load(result_file)
    # Round 0 is the untrained model.
    samples, fedavg = [sample for sample in result["swarm"] if sample["round"]], result["fedavg"]
    figure = Figure(figsize=(7, 3.6), layout="constrained")
    axes = figure.add_subplot()
    swarm_bytes = [sample["bytes_per_peer"] / 1e6 for sample in samples]
    axes.plot(swarm_bytes, [sample["median"] for sample in samples], "o-", color="C0", label="pushsum, median peer")
    axes.plot(swarm_bytes, [sample["worst"] for sample in samples], ".:", color="C0", label="pushsum, worst peer")
    axes.plot(
        [sample["bytes_per_peer"] / 1e6 for sample in fedavg],
        [sample["perplexity"] for sample in fedavg],
        "s-",
        color="C1",
        label="central FedAvg, float16 uploads",
    )
    title = f"{result['peer_count']} peers, equal rounds"
    if result["alone"]:
        title += f"; training alone ends at {result['alone']['median']:.0f}"
    axes.set(xlabel="MB sent per peer", ylabel="held-out perplexity", title=title, xlim=(0, None), yscale="log")
    axes.yaxis.set_major_formatter("{x:.0f}")
    axes.yaxis.set_minor_formatter("{x:.0f}")
    axes.grid(alpha=0.3, which="both")
    axes.legend()
    figure.savefig(image_path, dpi=100)


if __name__ == "__main__":
    main()
