# Framework checkpoints

## Problem

`publish` signed a file as it was, and the peer refused any other schema. So it refused the checkpoint of the swarm's own
module whenever that had tied weights, a LoRA adapter, batch normalization, bfloat16 or a frozen layer. The error suggested
`--allow-schema-change`, which would have locked every app out of the swarm.

I compared the shared names with those of `save_pretrained` for 12 small models (transformers 5.27.1, peft 0.22.0). Only
BERT's were equal, and only because `bert` sorts before `cls`.

| Models | The swarm had | The checkpoint has |
|---|---|---|
| GPT-2, Llama, RoBERTa, T5 | The first name of a tied weight in sorted order, such as `lm_head.weight` | The input embedding's name |
| LoRA, DoRA, IA3, `modules_to_save`, trainable tokens | `lora_A.default.weight` | `lora_A.weight` |
| Prompt tuning | `prompt_encoder.default.embedding.weight` | `prompt_embeddings` |

## Options

| Option | Verdict |
|---|---|
| The peer converts the generation | Impossible: the authority signs the schema and the hashes. |
| The command imports the user's module | Not built. The authority's machine would need the framework and the app's code. |
| Match any leftover tensor by its shape | Not built. A frozen layer would stand in for a missing one of the same shape, on every phone. |
| Match by similar values | Not built. A rollback is needed exactly when the swarm's values are wrong. |
| **Match by name, then by normalized name, then by shape among embeddings and output layers** | Chosen. Each match must be unique, and renamed and omitted tensors are listed. |

Twelve kinds of module now go from a checkpoint through `publish` and `export --template` back to the same bytes.

The cost is that a checkpoint with an additional layer is no longer refused. Nothing in a file separates that from a frozen
layer, and a `pushsum peer` does not know the frozen tensors.

## The names of a plain export

`export` cannot rename `lm_head.weight`, since only the module knows its other name. So the trainer now shares a Transformers or
PEFT model under its checkpoint's names. For a tied weight it takes the first registered name. `_tied_weights_keys` would be more
direct, but it is private, and peers with different library versions must agree.

A swarm that was founded with the earlier names keeps them: the trainer opens its peer again with those after a refusal.
