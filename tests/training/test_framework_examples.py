"""Runs examples/frameworks in this process, since importing each framework again would take longer than the test."""

import runpy
from pathlib import Path

import pytest

import pushsum

ROOT = Path(__file__).parents[2]


# The untrained models' losses are about 0.5, 0.5 and 5.5.
@pytest.mark.parametrize(
    ("framework", "step_count", "max_loss"), [("jax", 500, 0.05), ("lightning", 500, 0.1), ("transformers", 50, 3.5)]
)
@pytest.mark.filterwarnings("ignore")
def test_the_example_learns_and_saves_an_update(tmp_path, credentials_path, capsys, framework, step_count, max_loss):
    pytest.importorskip(framework)
    if framework != "jax":
        pytest.importorskip("torch").set_num_threads(1)
    paths = [ROOT / "LICENSE", tmp_path / "output"] if framework == "transformers" else []
    options = ["--credentials", credentials_path, "--listen", "127.0.0.1:0", "--steps", step_count]
    command = runpy.run_path(ROOT / "examples" / "frameworks" / f"train_{framework}.py")["main"]
    command(list(map(str, [tmp_path / "peer", *paths, *options])), standalone_mode=False)
    assert float(capsys.readouterr().out.split()[-1]) < max_loss
    with pushsum.Peer(tmp_path / "peer", credentials=credentials_path, listen=None) as peer:
        assert peer.get_status().update_count
