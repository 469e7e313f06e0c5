# W1020: a step counts in only some stripes if its origin loses on its author and then wins (open)

**Found by.** The fault search, with the default seed 8200038 on 4225f26d.

**Symptom.** `step stripes: host1/disk1 step3 counts only in the stripes [1]`. All peers agree on that model.

**Cause on 4225f26d.** host0 and host3 trained from incompatible origins. host1 published its step in stripe 1 on a branch that was compatible with host3's, and later in stripe 0 on host0's branch.
Each stripe's merge kept host3's origin, which discarded the step in stripe 0 alone. Its receipt was final, with an exact scale. That is [W790](W790-origin-in-one-stripe.md), and the seed passes from its fix, e35d12df.

**What remains.** On 7a35a423 the seed passes, but that step again counts only in stripe 1. The oracle permits this, because its scale is not exact and its disk has a copy. The copy is not the cause:

| Time | Event |
|---|---|
| 171.7 s | host1 publishes the step in stripe 1. Stripe 0 is pending. |
| 252.8 s | host3 downloads that branch. |
| 255.3 s | host0's model outranks host1's and replaces it. No stripe of host1 has the step now, so `has_lost_origin` drops it in stripe 0. |
| 260.4 s to 280.1 s | host3's model outranks host0's and replaces it everywhere, with the step in stripe 1. |

Two origins and no copy suffice. In a scripted simulation, a step of 1 moves one stripe from 2 to 3, and leaves the other at 2. Its receipt is final, with a scale that is not exact. 5d7e3ba0 gives the same values.
It was not run on real processes.

**Tried, and failed.** `has_lost_origin` returned false for a step that any stripe had published, so that the entry stayed pending. The step then counts in both stripes.
But a step log uploads in order, and the losing origin normally never returns. The author's next step was still not final after 23 rounds, and nothing would end that wait.

**A second attempt, not landed.** The step log kept the last entry that was dropped with its origin, and took it back once a downloaded branch of another stripe had that step. In the scripted simulation, the step then moved one stripe by 1 and the other by 0.5,
whereas both move by 1 without a change of origin; that was not traced. It stayed in one stripe while its author was stopped. An upload has up to 16 steps, of which the prototype keeps one. It also inserts the entry before those of open loans, which the author tracks by their index,
and it has not been run under faults.

**Test.** In `tests/protocol/test_origins.py`, `test_a_step_counts_in_all_stripes_or_in_none_if_its_origin_loses_and_then_wins` is expected to fail, and passes if the author meets no other origin.
`test_an_author_trains_on_after_the_origin_of_its_partial_step_has_lost` fails with the attempt.
