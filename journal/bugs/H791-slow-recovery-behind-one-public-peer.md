# H791: 11 slow trainers behind one slow public peer miss the deadline for recovery (open)

**Found by.** The fault search, with seed 754153 and the default faults. It draws the schedule `owner_loss`, steps and slow links.

**Symptom.** `progress: host4/disk4 is not current`, 60 rounds after the heal. Only 5 of the 12 peers were current.

**Trace.** Every link is 10 times slower than usual. host0 is the only public peer, and the others are behind symmetric NATs. host0 wrote the last block of all three stripes.
In the last 49 rounds it received 195 to 398 chunk requests and replies from each of the 11 others, and refused 263 calls of host4, which had not mixed in that time.

It is a delay, and no deadlock. When the run was continued, and sampled every 5 rounds, between 3 and 11 peers were current, until all 12 were at 100 rounds after the heal. The values were not checked then.

**Probable cause.** All uploads and downloads share host0's slow link, as in H1. Why host0 refused those calls, and whether any transfer was repeated needlessly, was not traced.

**Not fixed.** It has no test of its own. `test_slow_trainers_converge_through_one_slow_public_peer` in `tests/simulation/test_slow_recovery.py` is expected to fail for H1.
