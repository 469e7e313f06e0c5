# W270: a block's remainder is lost with both of its disks

**Open.** What [rounding](../rounded-blocks.md) leaves of a block, up to 5.2e-4 of the tensor's RMS at the default tolerance, is
on the owner's disk and on one neighbor's. If both stop before another owner has added it, and the tensor then shrinks by over 40%,
the error exceeds 1e-3 until one returns or a new generation starts. Absent authors' remainders have the same limit.

**Test.** `test_a_tensor_that_shrinks_after_both_disks_are_destroyed_stays_within_the_tolerance` in `tests/engine/test_rounded_blocks.py`.

**Leavers** now [pass their remainders on](W342-remainder-of-a-leaver.md). For disks that stop or are destroyed, no fix is possible at the same bytes: the bits that rounding has removed are on
no running peer, and no rule knows beforehand how far a tensor will shrink. Exact blocks cost 3 to 6 bits a value, and would still leave the authors' remainders. A lower `agreement_tolerance` buys the margin.
