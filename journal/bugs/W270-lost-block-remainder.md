# W270: a block's remainder is lost with both of its disks

**Open.** What [rounding](../rounded-blocks.md) leaves of a block, up to 5.2e-4 of the tensor's RMS at the default tolerance, is
on the owner's disk and on one neighbor's. If both stop before another owner has added it, and the tensor then shrinks by over 40%,
the error exceeds 1e-3 until one returns or a new generation starts. Absent authors' remainders have the same limit.

**Test.** `test_a_tensor_that_shrinks_after_both_disks_are_destroyed_stays_within_the_tolerance` in `tests/engine/test_rounded_blocks.py`.

**Leavers** now [pass their remainders on](W342-remainder-of-a-leaver.md).

The fault search met the authors' case in seed 8420086, with an error of 1.6e-3. All disks but a backup were lost, and a new peer trained from an initial model with an eleventh of the old one's RMS. The restored peer then adopted that model.
It had rounded its pending updates for the old one, and dropped their remainder as every copy does. They also carried the remainder of its join, which no longer counts. Each is 1.1e-3 of the new model.
With the first kept, the error was 1.1e-3, and had a correlation of 0.99 with the second.

**Attempts.** 24 simulated peers saved one update each, some disks were destroyed, among them those with the block's remainder, and one update then shrank the tensor. Each figure is one run.

| Blocks | Bits a value | Error after a 10-fold shrink, 2 disks lost | The same, 12 disks lost | After a 100-fold shrink, 2 disks lost |
|---|---|---|---|---|
| Rounded, as now | 7.2 | 5.3e-3 | 5.8e-3 | 5.3e-2 |
| Exact | 10.5 | 1.0e-3 | 2.3e-3 | 9.2e-3 |
| Rounded, with a tenth of `agreement_tolerance` | 10.6 | 4.8e-4 | 5.5e-4 | 4.8e-3 |

Exact blocks cost 46% more bytes and still fail, since the authors' remainders were on the destroyed disks too. A finer grid only moves the limit, by a factor of 2 for each bit.

**No rule with rounding removes it.** Two updates that round to the same values leave the same surviving disks. A later update can shrink the tensor until their difference exceeds the tolerance, and no peer knows that beforehand.
Only unrounded uploads and blocks would, at 32 bits a value or more, against the aim of the fewest bytes. A lower `agreement_tolerance` buys any margin that an application needs.

**Check.** A tester (a language model) found no gap: any rounding has a shrink that exceeds the tolerance once the disks with the remainders are destroyed.
