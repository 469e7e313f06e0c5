import numpy as np
import pytest

from pushsum import InvalidInputError, Trainer

NAMES = {"head.weight", "head.bias", "header.weight", "blocks.0.norm.bias", "table[0]"}


def create_model():
    return {name: np.zeros(1) for name in NAMES}


@pytest.mark.parametrize(
    ("pattern", "excluded_names"),
    [
        ("head.bias", {"head.bias"}),
        ("head", {"head.weight", "head.bias"}),
        ("*.bias", {"head.bias", "blocks.0.norm.bias"}),
        ("blocks.*.norm", {"blocks.0.norm.bias"}),
        ("table[0]", {"table[0]"}),
    ],
)
def test_a_pattern_is_a_name_a_submodule_or_a_wildcard(pattern, excluded_names):
    assert Trainer.get_shared_tensors(create_model(), exclude=[pattern]).keys() == NAMES - excluded_names


@pytest.mark.parametrize("argument", ["include", "exclude"])
@pytest.mark.parametrize("patterns", ["head", None, [1], iter(["head"]), ["haed"], [""]])
def test_invalid_patterns_are_refused(argument, patterns):
    with pytest.raises(InvalidInputError, match=f"^{argument} "):
        Trainer.get_shared_tensors(create_model(), **{argument: patterns})


def test_an_excluded_entry_may_hold_anything(join_trainer):
    model = {"w": np.zeros(1), "local.phase": np.ones(1, complex), "local.mask": np.array([-np.inf]), "local.name": "x"}
    trainer = join_trainer(model, trainer_class=Trainer, exclude=["local"])
    model["w"] += 1
    assert trainer.synchronize()
    assert trainer.mixed_estimate.tensors == {"w": pytest.approx(1)}
