# W202: a recovery makes the gossiped update of its owner count negatively

**Found by.** CI, in seeds 0 and 1 of the rollout test. The fix for [W100](W100-compensation-absent.md) caused it.

**Symptom.** An owner stopped after it had gossiped its own update. Its members recovered a sum with -0.5 times that update. If the other group
had stopped by then, the update counted -0.69 times. Otherwise the recovery erased the half that the other group had published.

**Cause.** An owner's upload to itself is in no neighbor's shares, but the gossip shares that carried it away are.

**Fix.** Open. One attempt was built: the owner sends `upload + noise` to one member and the seed of the noise to another, and a recovery adds them if its
batch has both. That passed the test below and both seeds, for 4 more bytes for each owned value and update. But three other tests failed, among them a
fixed seed of the fault search and the bound on an owner's backlog. They were not traced, so the attempt is not included.

**Test.** `tests/protocol/test_recovered_gossip.py` and `test_every_update_of_a_rollout_reaches_the_average_and_the_split_ends`, expected to fail in those cases.

**Later fix.** [Labelled shares](../labelled-shares.md) close the cases that were open in 0.4. See
`test_no_update_counts_negatively_after_an_owner_with_its_own_update_has_stopped` in `tests/protocol/test_stopped_owner.py`.
