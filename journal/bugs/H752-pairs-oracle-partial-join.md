# H752: in pairs, the oracle reports a final update as lost while its author's join counts only in part (fixed, simulator only)

**Found by.** The fault search in pairs, with seed 752087 and its `slow_links` variant off.

**Symptom.** `staleness: the estimate of host4/disk4 has lost the final host4/disk4 update1`, although every stripe's final manifest had that update.

**Cause.** The divisor of updates includes the whole weight of each author, so that none is magnified. In one stripe, 0.64882 of the author's join counted, and its weight was 0.017587 of the joins' divisor.
The oracle reads pairs with one divisor, and so saw the coefficient `1 / (1 + 0.35118 * 0.017587) = 0.99386`. The estimate was right.

**Fix.** `CoefficientReader._read_fractions` adds the missing part of each author's join to the divisor of the updates.

**Test.** `test_an_update_in_pairs_is_whole_while_its_authors_join_counts_in_part` in `tests/simulation/test_coefficients.py`, which also requires that 0.99 of such an update reads as missing.
