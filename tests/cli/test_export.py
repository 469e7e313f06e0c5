"""Exported files load in the tools that made the checkpoint."""

import json
import shutil

import numpy as np
import pytest
import safetensors.numpy
from click.testing import CliRunner

from pushsum import Peer
from pushsum.cli.main import main

CHECKPOINT_NAME = "sentence-transformers/all-MiniLM-L6-v2"


@pytest.fixture
def serve_checkpoint(start_command, credentials_path, tmp_path):
    """Return a function that starts a peer with a safetensors file, and returns the path of its socket."""

    def start_peer(path):
        options = ("--credentials", credentials_path, "--dial-only", "--model", path)
        return json.loads(start_command("peer", tmp_path / "peer", *options).stdout.readline())["socket_path"]

    return start_peer


def read_metadata(path):
    with safetensors.safe_open(path, "np") as file:
        return file.metadata()


def test_an_export_into_a_tied_template_can_be_published(serve_checkpoint, run_command, tmp_path):
    model, template, output = (tmp_path / name for name in ("model", "template", "output"))
    safetensors.numpy.save_file({"wte.weight": np.ones((2, 2))}, model)
    safetensors.numpy.save_file({"lm_head.weight": np.zeros((2, 2))}, template, {"wte.weight": "lm_head.weight"})
    run_command("export", serve_checkpoint(model), output, "--template", template)
    run_command("init", tmp_path / "authority")
    result = run_command("publish", tmp_path / "authority", output, "--schema-from", model, "-o", tmp_path / "signed")
    assert result["source_names"] == {"wte.weight": "lm_head.weight"}


def test_an_export_has_a_format_and_can_keep_the_checkpoints_metadata(serve_checkpoint, run_command, tmp_path):
    path, metadata = tmp_path / "model", {"format": "flax", "license": "MIT"}
    safetensors.numpy.save_file({"w": np.ones(3)}, path, metadata | {"round_index": "-1"})
    socket_path = serve_checkpoint(path)
    run_command("export", socket_path, tmp_path / "default")
    assert read_metadata(tmp_path / "default")["format"] == "pt"
    result = run_command("export", socket_path, path, "--wait", "--overwrite", "--metadata-from", path)
    assert read_metadata(path) == metadata | {
        "round_index": str(result["round_index"]),
        "is_current": "true",
        "generation": "0",
    }


@pytest.mark.parametrize("content", [None, b"", b"not a safetensors file"])
def test_an_unreadable_metadata_source_is_refused(run_command, tmp_path, content):
    if content is not None:
        (tmp_path / "source").write_bytes(content)
    arguments = (tmp_path / "absent.sock", tmp_path / "output", "--metadata-from", tmp_path / "source")
    assert "cannot read --metadata-from" in run_command("export", *arguments, exit_code=1)["message"]


@pytest.fixture(params=["generated", "public"])
def checkpoint_directory(request, tmp_path_factory):
    transformers, directory = pytest.importorskip("transformers"), tmp_path_factory.mktemp("checkpoint")
    from huggingface_hub import hf_hub_download
    from huggingface_hub.utils import HfHubHTTPError, LocalEntryNotFoundError

    if request.param == "generated":
        config = transformers.BertConfig(vocab_size=50, hidden_size=12, num_hidden_layers=2, intermediate_size=24)
        transformers.BertModel(config).save_pretrained(directory)
        return directory
    for name in ("model.safetensors", "config.json"):
        try:
            (directory / name).symlink_to(hf_hub_download(CHECKPOINT_NAME, name))
        except (LocalEntryNotFoundError, HfHubHTTPError) as error:  # The hub is unreachable, or refuses the file.
            pytest.skip(f"cannot download {name} of {CHECKPOINT_NAME}: {error!r}")
    return directory


def test_a_checkpoint_round_trips_through_transformers(checkpoint_directory, serve_checkpoint, run_command, tmp_path):
    import accelerate.utils
    import transformers

    from tests.training.torch_support import torch

    socket_path = serve_checkpoint(checkpoint_directory / "model.safetensors")
    shutil.copy(checkpoint_directory / "config.json", tmp_path)
    run_command("export", socket_path, tmp_path / "model.safetensors")
    expected_state = transformers.AutoModel.from_pretrained(checkpoint_directory).state_dict()
    actual_state = transformers.AutoModel.from_pretrained(tmp_path).state_dict()
    torch.testing.assert_close(actual_state, expected_state)
    # Unlike transformers 5, accelerate checks the format.
    assert accelerate.utils.load_state_dict(str(tmp_path / "model.safetensors")).keys() >= expected_state.keys()


def test_export_through_a_seed_writes_only_a_current_estimate(swarm, run_command, unreachable_address, tmp_path):
    def open_peer(name, seeds):
        model = {"w": np.arange(3, dtype=np.float16)}
        return Peer(tmp_path / name, credentials=swarm.enroll_device(), model=model, listen="127.0.0.1:0", seeds=seeds)

    path = tmp_path / "model.safetensors"
    with open_peer("isolated", [unreachable_address]) as isolated, open_peer("current", []) as current:
        arguments = ("export", path, "--credentials", swarm.enroll_device(), "--seed", isolated.address)
        assert "not current" in run_command(*arguments, "--timeout-s", 0.1, exit_code=1)["message"]
        assert not path.exists()
        assert run_command(*arguments, "--seed", current.address)["is_current"]
    np.testing.assert_array_equal(safetensors.numpy.load_file(path)["w"], np.arange(3, dtype=np.float16), strict=True)
    assert read_metadata(path)["format"] == "pt"


@pytest.mark.parametrize(
    "arguments", ["", "a.sock b.sock", "--seed 127.0.0.1:1", "a.sock --seed 127.0.0.1:1 --credentials c"]
)
def test_export_needs_exactly_one_source(arguments):
    result = CliRunner().invoke(main, ["export", *arguments.split(), "output"])
    assert result.exit_code == 2
    assert "--credentials" in result.stderr
