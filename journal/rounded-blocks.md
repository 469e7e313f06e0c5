# Rounded blocks

## Problem

Each of `n` authors rounds once, so their grid must shrink as `1 / sqrt(n)`, and so does the average of independent updates.
An exact block therefore takes about 12 bits a value at any swarm size, and every peer downloads it. Only the top 7 to 9
bits matter at 1e-3. After the [tight modulus](tight-modulus.md), blocks were 47% of all bytes at 32 peers.

## Options

MB sent a peer for 5M parameters, from the simulator with 32 peers, 131,072 parameters and seeds 0 to 2:

| Design | Block | All | Error |
|---|---|---|---|
| Exact blocks | 7.2 to 7.5 | 15.3 to 15.8 | 3.4e-4 to 5.3e-4 |
| The owner rounds, and alone keeps the remainder | 5.6 to 5.7 | 13.8 to 14.0 | 5.8e-4 to 7.0e-4 |
| **The same, with a copy on one neighbor** | 5.7 to 5.8 | 13.8 to 14.1 | 5.8e-4 to 6.9e-4 |

With 1,000 peers and 65,536 parameters, seed 0, exact blocks took 7.8 of 14.5 MB, and the second design 4.4 of 11.3.

1. **Send the remainder to everyone in the next round.** That only moves bytes past the moment of convergence. Not built.
2. **Drop the remainder, and record its variance.** The budget is spent after a few blocks, so only a benchmark of one block gains. Not built.
3. **The owner alone keeps it,** with a recorded budget. Six peers on the grid of 5,000 authors updated in every round for 10,000
   rounds, with 205 kills and 41 destructions of the owner. The worst error at the 205 checks was 5.6e-4, and the listed shares reached 0.997, after
   which blocks were exact. This was rejected. The bound is relative to the tensor at the time of the loss, so one uninstall and a
   40% shrink gave a wrong answer. Also, the first loss took three quarters of the budget for good.
4. **A copy on one neighbor.** The remainder gets a label whose author is the account, so manifests and tentative sums already make it
   count once. Labels are consecutive, so an account adds one row to the manifest. This is the design in use.
   In the same 10,000 rounds, the worst error was 5.3e-4, and the budget was still free at the end. 1,000 peers sent 11.0 MB with seed 1.

## Details

- The block does not wait for the copy. The copy is half as large and starts a round trip earlier, and the budget covers the rest.
- The step is a 4-bit factor times a power of two. A power of two alone would waste half a bit on average.
- The limit is relative to the smaller of the estimate and the model without updates. With the estimate alone, a large update
  that a later one cancels would leave a large remainder.
- Rounding is to nearest, since nothing cancels among blocks. Constant tensors can then exceed the nominal error, so it is measured.
- A trained swarm does not round. Its steps change the estimate without any block of updates.

## Costs

- A holder can no longer predict the block from its sum, so it downloads the block too: 1/32 of the blocks' bytes at 32 peers.
- A destroyed owner leaves one more tentative sum until the next generation.
- The margin below 1e-3 falls from about threefold to 1.4-fold.
- If both disks are lost, the shrink of option 3 [still matters](bugs/W270-lost-block-remainder.md).
