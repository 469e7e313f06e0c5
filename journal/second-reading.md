# A second reading of the changed checks

A model that wrote none of these changes read them. No human has reviewed them.

| Commits | Verdict |
|---|---|
| ce2ae0b, acf7d2f, ab12b30, 125bfa6, 9c962d9, 9657c5e, db80968, cdb4611, f8b3c66, cf97976, 98e1982 | Stricter than before. |
| 654c3ff, c7c8392, ea0676c, a6373a4, 7215d94, 91a9caa, a1247e8, a1873b9, cdb74af | As strict, for the changed behavior. |
| c49011f, 38da576, 06d7232 | Narrow exemptions, computed from values. |
| b5691df | Too loose, and now tightened. It trusted a share's scale, which the sender chooses: a planted bug that multiplied it by 1,024 withheld an update with all weight connected, and passed. |
| 0cfb05b, 661c45d | Looser: size limits rose by 0.15 to 0.23 bits a value, as a stated trade for CPU time. |
| a553840 | Looser: the diverged step of two tests rose from 2 to 3, in the commit that raised the product's limit. |
| d284fb3 | Looser than 9c962d9. The bound depends on what the product has served, so -1.2 times the target's coefficient can pass. |
| 3b4b3b4 | The deadline depends on the oracle's weights too. One passing round extends it for as long as a peer outweighs the others. |
| 41c28c2 | Accepts a magnified update after 30 rounds, and not only after the departure timeout. |
| 52bb346 | Wider than needed: it applies whenever the peer holds less than its own weight, even if its group lacks none. The oracle also trusts `receipt.scale`. |
| 2498a46 | A swarm that does not settle skips the mass kill without a failure (seeds 810061 and 810223 of 300). |

## Comparing `has_mixed` with values

The `published update` check requires a non-zero marker when `has_mixed` first becomes true. It exempts updates of a replaced
generation, clients with a copied disk, and runs in which a share has expired. In those, `has_mixed` is still true for a lost update.
It found three bugs, all fixed:

- A rebase on a new owner undid a publish (seed 810188).
- A release request overtook the upload that it was about (seed 810298).
- An owner returned an upload, and its next report still counted as that upload's publish.

Reading found two more, also fixed. At the departure timeout, an update of one tensor released the remainders of the others on
its stripe, for an error of 0.17. A lone peer that held its partners' weight counted a heavy step 2.9 times.

One guess was not confirmed: a light peer's step with a scale of 15,002 was not magnified in 11 runs that killed the heavy peers.

## Later commits, up to 58bbca6

Another model, which wrote none of them, read these. It skipped renames, new tests and the recorded wire schemas.

| Commits | Verdict |
|---|---|
| c93165c, c4053cd, 4953abc, ae21907, 1ef0cbb | Stricter than before. |
| 80d9a1c, f3f9d7d, c7edd39, f251e25, b6f223b, d777e45, 8760da4 | As strict, for the changed behavior. |
| 3a66cf8 | As strict, and more independent: the adopted model comes from the records, not from the product's estimate. |
| 58bbca6 | Raises the mass tolerance, with reason: rounding error follows the largest mass held, also within a batch. The factor stays 1e-12. |
| da5905c | As strict overall. Two transport tests now call `cut_revoked_connections` themselves, but a test in `test_device_held_keys.py` fails if `BatchLoop` omits that call. |
| 58082c7 | Justified. The doubled budget is for new cases in pairs, as documented. The residue test's old workload no longer causes a copy, and still gives the expected value. Its tolerance went from 1.2% to 4% of the update's effect. |
| b511f91 | As strict for groups. The three tests no longer cover pairs. They passed once in pairs, with `PairOffer` for `GossipOffer` and a fixed peer for the owner. |
| 1290fff | Wider than needed: one expired outbox ends the check for every peer of the run. The exemptions of 1ef0cbb also apply to the whole run. |
| 96e311f | Looser: `is_withholding_mass` is already false right after the share is committed. Without the fix of 1322f82 the test still fails, in the `settlement` check. |
| a6e17a8 | Looser: a marker passes if any earlier estimate of the disk had it, even one that was not current. That fits `docs/guarantees.md`, which promises a later publish of each stripe. It does not fit the docstrings of `has_mixed` and the driver's `wait_for_estimate`, which say that the estimate has the update. |
