# H3: suspend and leave overrun their deadline

**Found by.** The fault search.

**Symptom.** A handover exceeds six rounds, and so times out. The peer keeps running, and no mass is lost.

**First cause,** traced from a seed that failed in CI. Weight left a member only once its rebase was published. If the group had less
weight than the member had joined with, that upload waited for missing weight, and so did the handover.

**Fix.** In a handover, such a rebase stays with the other waiting mass, and the weight moves. It costs no bytes.

**Second cause:** full links. With one stripe, a model that takes half a round on a link, and eight peers that update in
every round, a handover waited 4.3 rounds for the publish of its last update, which the only owner sends to every member. A leave
then needed up to 1.9 rounds for its last shares. With 16 peers, the publish alone exceeds the deadline.

**Failed attempt.** With masked, fine uploads, one batch of 16 takes about 7 rounds on the only owner's link, and a handover waits for the running batch and its own.
Putting its offer first, in a batch of 8, cut four seeds from 13.7-14.8 rounds to 11.0-12.0. A batch of 2, which exposes it, still took 9.6-10.7, against a deadline of 6.

**Still open.** [Handover progress](../handover-progress.md) has three pacing rules that failed. Returning before
the publish would weaken `suspend`. Other overruns during faults were not traced. In a mass unplug, none of 928 calls took over two rounds
after the fix of [L11](L11-suspend-during-pause.md), which is too few to exclude the earlier rate of 2 in 1,856.

**A slow peer's `leave` after a restart** took 23 to 39 rounds in a tester's run, against 12 to 22 at ab2b2f82. Eight simulated cases with a plain update took 3.2 to 12.4 rounds against 1.4 to 9.2. Most of them waited last for the two shares of the
rounding remainder, which the earlier release lost. The tester's figures were not reproduced, and nothing was changed.

**A neighbor that vanishes after delayed replies** keeps its extended timeout, and a `leave` waits for its report. That took 11.7 rounds in [seed 50001198](../fault-search-results.md#traces), on idle links. No fix was tried.
`test_leave_meets_its_deadline_if_a_neighbor_vanishes_after_delayed_replies` in `tests/simulation/test_slow_recovery.py` is expected to fail.

## With block drafts

16 simulated peers with one stripe each save a plain update in every round, and one upload takes half a round of a link. One suspends at three different times.

| Version | Rounds |
|---|---|
| Present | 26.5, 24.5, 21.5 |
| Attempt: a round with a stopping author has only the 8 offers that its batch needs, and the others wait | 11.5, 11.0, 9.0 |

The attempt misses the deadline of 6, and would cost every peer another block for each suspend, so it was dropped. Seven uploads alone take 3.5 rounds of their aggregator's link, after the 7 of the running batch.
On links half as fast, those seven exceed the deadline by themselves. `suspend` must then time out, return before the update is on another disk, or expose it.

**Test.** `test_a_suspend_takes_at_most_six_rounds_on_full_links` in `tests/protocol/test_saturated_links.py`, which is expected to fail.
