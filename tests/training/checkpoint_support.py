"""Small modules whose checkpoints differ from the tensors that a trainer shares."""

import pytest

from tests.training.torch_support import nn, torch

peft = pytest.importorskip("peft")
transformers = pytest.importorskip("transformers")
safetensors_torch = pytest.importorskip("safetensors.torch")


def create_gpt2(model_class=transformers.GPT2LMHeadModel):
    sizes = {"n_layer": 1, "n_embd": 16, "n_head": 2, "n_positions": 50, "vocab_size": 50}
    return model_class(transformers.GPT2Config(**sizes, bos_token_id=0, eos_token_id=0))


def create_t5():
    sizes = {"d_model": 16, "d_ff": 8, "d_kv": 4, "num_layers": 1, "num_heads": 2, "vocab_size": 50}
    return transformers.T5ForConditionalGeneration(transformers.T5Config(**sizes))


def add_lora(module, adapter_name="default", **options):
    return peft.get_peft_model(module, peft.LoraConfig(r=2, fan_in_fan_out=True, **options), adapter_name)


MODULE_FACTORIES = {
    "tied": create_gpt2,
    "tied-four-times": create_t5,
    "lora": lambda: add_lora(create_gpt2()),
    "named-dora": lambda: add_lora(create_gpt2(), "keyboard", use_dora=True),
    "lora-classifier": lambda: add_lora(create_gpt2(transformers.GPT2ForSequenceClassification), task_type="SEQ_CLS"),
    "ia3": lambda: peft.get_peft_model(create_gpt2(), peft.IA3Config(fan_in_fan_out=True)),
    "prompt": lambda: peft.get_peft_model(
        create_gpt2(), peft.PromptTuningConfig(task_type="CAUSAL_LM", num_virtual_tokens=3)
    ),
    "batch-norm": lambda: nn.Sequential(nn.Linear(4, 4), nn.BatchNorm1d(4)),
    "bfloat16": lambda: nn.Linear(4, 4).bfloat16(),
    "frozen": lambda: nn.Sequential(nn.Linear(4, 4).requires_grad_(False), nn.Linear(4, 4)),
    "compiled": lambda: torch.compile(nn.Linear(4, 4), backend="eager"),
    "data-parallel": lambda: nn.DataParallel(nn.Linear(4, 4)),
}


def create_module(kind, seed):
    """Only the trainable parameters depend on `seed`."""
    torch.manual_seed(0)
    module = MODULE_FACTORIES[kind]()
    torch.manual_seed(seed)
    for parameter in module.parameters():
        if parameter.requires_grad:
            nn.init.normal_(parameter)
    return module


def save_checkpoint(module, directory):
    """Save `module` as its framework does, in shards if it can, and return the directory of the files."""
    directory.mkdir()
    if hasattr(module, "save_pretrained"):
        module.save_pretrained(directory, max_shard_size="8KB")
    else:
        safetensors_torch.save_model(module, str(directory / "model.safetensors"))
    return next(directory.rglob("*.safetensors")).parent
