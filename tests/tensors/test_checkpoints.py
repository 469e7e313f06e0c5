import numpy as np
import pytest

from pushsum.errors import InvalidInputError
from pushsum.tensors.checkpoints import Ties, fill_template, match_names, read_checkpoint
from pushsum.tensors.safetensors_io import write_safetensors

TIED = Ties(tie_word_embeddings=True)


def create_tensors(*names, value=1):
    return dict.fromkeys(names, np.full((2, 2), value, np.float32))


@pytest.mark.parametrize(
    "names",
    [
        ("lm_head.weight", "transformer.wte.weight"),
        ("base_model.model.q.lora_A.default.weight", "base_model.model.q.lora_A.weight"),
        ("q.lora_A.keyboard.weight", "base_model.model.q.lora_A.weight"),
        ("module.layer._orig_mod.weight", "layer.weight"),
        ("params.dense.kernel", "dense/kernel"),
    ],
)
def test_names_match_in_both_directions(names):
    for name, expected in (names, names[::-1]):
        checkpoint = create_tensors("bias", "frozen.weight", expected)
        assert match_names(create_tensors("bias", name), checkpoint, TIED) == {"bias": "bias", name: expected}


@pytest.mark.parametrize(
    ("model_names", "checkpoint_names"),
    [
        (["bias", "1.weight"], ["bias", "0.weight"]),
        (["bias", "lm_head.weight"], ["bias", "frozen.weight"]),
        (["bias", "lm_head.weight"], ["bias", "encoder.embedding.weight", "decoder.embedding.weight"]),
        (["lm_head.weight"], ["embedding.weight"]),
        (["weight"], ["module.weight", "_module.weight"]),
        (["weight"], ["submodule.weight"]),
        (["q.lora_A.a.weight", "q.lora_A.b.weight"], ["q.lora_A.weight"]),
    ],
)
def test_a_missing_or_ambiguous_tensor_is_not_guessed(model_names, checkpoint_names):
    with pytest.raises(InvalidInputError, match=f"missing tensors .*{model_names[-1]}"):
        match_names(create_tensors(*model_names), create_tensors(*checkpoint_names), TIED)


def test_a_template_gets_a_tied_weight_under_each_of_its_names():
    template = create_tensors("wte.weight", "lm_head.weight", "frozen") | create_tensors("other_embedding", value=2)
    expected = template | create_tensors("wte.weight", "lm_head.weight", value=3)
    np.testing.assert_equal(fill_template(create_tensors("lm_head.weight", value=3), template, TIED), expected)


def test_a_directory_must_hold_exactly_one_checkpoint(tmp_path):
    (tmp_path / "._a.safetensors").write_bytes(b"the extended attributes of a file from macOS")
    with pytest.raises(InvalidInputError, match=r"no \.safetensors file"):
        read_checkpoint(tmp_path)
    for name in "ab":
        write_safetensors(tmp_path / f"{name}.safetensors", create_tensors("w"))
    with pytest.raises(InvalidInputError, match=r"several files .* 'w'"):
        read_checkpoint(tmp_path)
