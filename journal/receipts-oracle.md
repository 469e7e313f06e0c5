# The oracle of real-process runs on labelled shares

## Problem

The oracle of 0.4 compared estimates with the mass over weight that the running peers held. A run passed if mass left with a
destroyed disk, an update could read 1.2 times its size, and a run with a copied disk was exempt from two checks. The promises
are now stricter: the target is the receipts' average over all joined weight, and a destroyed disk loses only its own updates that
were not final. The oracle must therefore know which of those updates were lost, in each stripe.

## Options

The first two were argued, not built.

| Option | Result |
|---|---|
| Fit a coefficient of 0 or 1 to each update that was not final, from estimates alone | It needs no internals. But after a partition there are more unknowns than recorded values, equal updates cannot be told apart, and the check of mass falls from 1e-12 to 1e-3. |
| Subtract the entries that a destroyed disk still kept | It misses an owner that dies between saving a block and sending it, because the owner has already dropped its own entries. |
| Merge all disks, destroyed ones included, with the oracle's own code | Chosen. The merge must equal the receipts to 1e-12. What the running disks lack of it leaves the target, and must be entries that their authors had not yet seen final. If they lack no label, the target comes from receipts alone. |

No sum of the projection spans two stripes, because a lost join changes the divisor of only some stripes.

## What it cannot check exactly

- **Copies.** Both copies of a disk keep its rounding remainder. The drift was 6e-5 in `old-disks.toml` and 7e-5 in `everything.toml`,
  against 1e-15 without copies. Such runs are held to `target_error`.
- **Pairs** round fractions of entries to float32 and keep no remainder. The drift was 5e-8 in `crashes.toml`, and the bound is 1e-6.
- **Training under faults.** Receipts have each step's real scale, but not the merge of two branches. Without faults, the estimate must
  equal the sum of the steps at those scales. With faults, only weights, receipts and agreement are checked.
- **An unreplicated block.** Labels do not map to update indexes once an entry is dropped. An owner that is destroyed with such a block
  may therefore lose any of its own labels that only that disk had.
