# P711: in a small swarm, a dropped step is uploaded alone

**Found by.** An independent tester (a language model), on real processes.

**Symptom.** 12 trainers each save a step of 31,024 values in rounds of 3 s, and one has a link of 100 kbit/s. In three rounds of three, its step had a block of its own, which every peer sees, and counted in `exposed_uploads`.
On dbf65264, each block had all 12 steps, after about 2.6 rounds.

**Cause.** Under 32 members, a step without a budget waits for no full batch (P1). A late member is now [dropped](../block-drafts.md), and later collected separately.

**Open.** It is a regression, and the cost of [H541](H541-slow-member-holds-batch.md): waiting for that member makes all trainers as slow as its link. Under `small_batch_policy=hold`, a member refuses such an upload.

**Test.** `test_a_step_on_a_slow_link_is_not_exposed_in_a_small_swarm` in `tests/protocol/test_straggler_costs.py`, which is expected to fail.
