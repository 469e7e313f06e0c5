# W60: peers with two settings of one version never averaged

**Found by.** A language model's independent check of the operator's tools.

**Symptom.** `enroll` in a restored swarm directory signed a second version 2 with another `mixing`. Six connected peers were
current, three at 11 and three at 1.

**Cause.** Inventories compared only numbers, and `enroll` signed any edit of `swarm.toml`.

**Fix.** As for [W39](W39-repeated-generation-number.md), the peers refuse each other and name the remedy. Only the first enrollment signs an edit.

**Test.** `tests/peer/test_restored_authority.py`, `tests/identity/test_enrollment.py`.

**Cost.** None.

**Failed attempt.** At first the later of two settings won. An independent check showed that settings which a peer had refused
then spread through the next credentials, and lifted the fleet's norm limit. `configure` now also restores the previous signed
file after a refusal.
