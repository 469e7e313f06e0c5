"""Ties and shards come from a checkpoint's own records."""

import json

import numpy as np
import pytest

from pushsum.errors import InvalidInputError
from pushsum.tensors.checkpoints import Ties, fill_template, match_names, read_checkpoint, read_ties
from pushsum.tensors.safetensors_io import write_safetensors
from tests.tensors.test_checkpoints import TIED, create_tensors

UNTIED = Ties(tie_word_embeddings=False)


@pytest.mark.parametrize(
    ("ties", "name"), [(Ties(), "wte.weight"), (UNTIED, "wte.weight"), (TIED, "position_embeddings.weight")]
)
def test_an_embedding_does_not_replace_a_missing_output_layer(ties, name):
    with pytest.raises(InvalidInputError, match=r"missing tensors 'lm_head\.weight'"):
        match_names(create_tensors("bias", "lm_head.weight"), create_tensors("bias", name), ties)


def test_a_tie_in_the_metadata_matches_any_name(tmp_path):
    write_safetensors(tmp_path / "a.safetensors", create_tensors("first"), {"second": "first", "format": "pt"})
    checkpoint, ties = read_checkpoint(tmp_path), read_ties(tmp_path)
    assert match_names(create_tensors("module.second"), checkpoint, ties) == {"module.second": "first"}
    with pytest.raises(InvalidInputError, match="the template ties 'first'"):
        fill_template(create_tensors("first") | create_tensors("second", value=2), checkpoint, ties)


def test_an_untied_copy_in_a_template_keeps_its_values():
    template, model = create_tensors("wte.weight", "lm_head.weight"), create_tensors("lm_head.weight", value=3)
    np.testing.assert_equal(fill_template(model, template, UNTIED), template | model)


@pytest.mark.parametrize(("ties", "name"), [(Ties(), "lm_head.weight"), (TIED, "teacher.wte.weight")])
def test_equal_values_in_a_template_are_no_evidence_of_a_tie(ties, name):
    with pytest.raises(InvalidInputError, match=f"does not record whether '{name}'"):
        fill_template(create_tensors("wte.weight", value=3), create_tensors("wte.weight", name), ties)


@pytest.mark.parametrize(
    ("config", "expected"),
    [({}, None), ({"tie_word_embeddings": False}, False), ({"transformers_version": "4.57.1"}, True)],
)
def test_the_configuration_beside_a_file_is_read(tmp_path, config, expected):
    write_safetensors(tmp_path / "a.safetensors", create_tensors("w"))
    (tmp_path / "config.json").write_text(json.dumps(config), "utf-8-sig")
    assert read_ties(tmp_path / "a.safetensors").tie_word_embeddings is expected


def test_a_missing_shard_is_named(tmp_path):
    write_safetensors(path := tmp_path / "model-00001-of-00002.safetensors", create_tensors("w"))
    with pytest.raises(InvalidInputError, match="lacks the shards 'model-00002-of-00002"):
        read_checkpoint(tmp_path)
    path = path.rename(tmp_path / "a.safetensors")
    (tmp_path / "model.safetensors.index.json").write_text('{"weight_map": {"v": "b.safetensors"}}')
    with pytest.raises(InvalidInputError, match="lacks the shards 'b"):
        read_checkpoint(tmp_path)
    path.rename(tmp_path / "model.safetensors")
    assert list(read_checkpoint(tmp_path)) == ["w"]


def test_an_untied_output_layer_leaves_the_embeddings_of_an_encoder_and_decoder_tied():
    names = "shared.weight", "encoder.embed_tokens.weight", "decoder.embed_tokens.weight"
    template = create_tensors(*names, "lm_head.weight")
    actual = fill_template(create_tensors(names[0], value=3), template, UNTIED)
    np.testing.assert_equal(actual, template | create_tensors(*names, value=3))


def test_a_tied_output_bias_is_written_under_both_names():
    names = "cls.predictions.bias", "cls.predictions.decoder.bias"
    model, template = create_tensors(names[0], value=3), create_tensors(*names)
    np.testing.assert_equal(fill_template(model, template, TIED), create_tensors(*names, value=3))
    with pytest.raises(InvalidInputError, match="does not record whether"):
        fill_template(model, template, Ties())


def test_an_unrelated_configuration_records_no_tie(tmp_path):
    write_safetensors(tmp_path / "a.safetensors", create_tensors("w"))
    (tmp_path / "config.json").write_text("// another program's")
    assert read_ties(tmp_path).tie_word_embeddings is None
