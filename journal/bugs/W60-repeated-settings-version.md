# W60: peers with two settings of one version never averaged

**Found by.** A language model's independent check of the operator's tools.

**Symptom.** `enroll` in a restored swarm directory signed a second version 2 with another `mixing`. Six connected peers were
current, three at 11 and three at 1.

**Cause.** Inventories compared only numbers, and `enroll` signed any edit of `swarm.toml`.

**Fix.** As for [W39](W39-repeated-generation-number.md), the later document wins. Only the first enrollment signs an edit.

**Test.** `tests/peer/test_restored_authority.py`, `tests/identity/test_enrollment.py`.

**Cost.** None.

An independent check found that settings which `configure` had refused now won through the next credentials. `configure`
restores the previous signed file after a refusal.
