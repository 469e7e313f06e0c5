# Tensors that the swarm does not average

## Problem

Version 0.1 chose the averaged tensors once, at the join. Two peers that then unfroze a layer and trained it for 100 steps
ended 0.71 apart in that layer, with no error. Adding a layer and untying a weight had the same effect. Peers with
different frozen values also averaged the rest of their models.

## Options

| Option | Result |
|---|---|
| Average frozen tensors too | Changes the schema of existing data directories. DistilGPT2 with LoRA would exchange 82 million parameters instead of its 12 adapter tensors. |
| Put digests of the frozen tensors in the schema | Existing data directories would no longer match. |
| Grow the schema when a layer is unfrozen | Needs agreement among all peers, sleeping ones included. |
| Check `requires_grad` at each update | Misses a layer that is unfrozen only inside a step, as in a GAN, and writes through `.data`. So does the version counter, for the latter. |
| **Check the structure and the frozen values at each update; compare digests on connection; `include` and `exclude`** | Chosen. |

On DistilGPT2 with LoRA and two threads, three checks took 44 to 64 ms, of which 11 to 15 ms was the structure. One
training step of 256 tokens took 1.0 s, and an update follows 200 steps by default.

## Decisions

- Digests are of float32 values, so a wider dtype that holds the same values matches. Rounding to bfloat16 first would also
  match a checkpoint that was loaded in two precisions, but not through float16, and it hides small real differences.
- Buffers have no digest. A counter or a cache cannot be told from a constant.
- A pattern that matches nothing is an error, because a misspelled `exclude` would share a personal layer. For the same
  reason, a tied weight is excluded by any of its names.
