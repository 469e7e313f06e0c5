# H791: 11 slow trainers behind one slow public peer miss the deadline for recovery (open)

**Found by.** The fault search, with seed 754153 and the default faults. It draws the schedule `owner_loss`, steps and slow links.

**Symptom.** `progress: host4/disk4 is not current`, 60 rounds after the heal. Only 5 of the 12 peers were current.

**Trace.** Every link is 10 times slower than usual. host0 is the only public peer, and the others are behind symmetric NATs. host0 wrote the last block of all three stripes.
In the last 49 rounds it received 195 to 398 chunk requests and replies from each of the 11 others, and refused 263 calls of host4, which had not mixed in that time.

It is a delay, and no deadlock. When the run was continued, and sampled every 5 rounds, between 3 and 11 peers were current, until all 12 were at 100 rounds after the heal. The values were not checked then.

**Probable cause.** All uploads and downloads share host0's slow link, as in H1.

**Not fixed.** It has no test of its own. `test_slow_trainers_converge_through_one_slow_public_peer` in `tests/simulation/test_slow_recovery.py` is expected to fail for H1.

## A second trace, and two failed attempts

host0 wrote 30 step blocks, each of which 11 peers need from it. We estimate that one download of every stripe by every peer takes 44 rounds of its link, and a peer is current for 40. It admits three downloads at once, to whoever asks first.
Peers that had just been served saved further steps, whose blocks put the others further behind. One was refused 345 times. The seeds 31000119 and 31001292 fail on full links too.

| Attempt | 754153 | 31000119 | 31001292: trainers with unpublished steps |
|---|---|---|---|
| None | Not current | Lacks two updates | 5 |
| Free capacity goes to the neighbor that has been refused longest, from 2 rounds | Not current | Not current | 2 |
| Also, an owner with such a neighbor starts no round for up to 16 | Lacks steps | Not current | 3 |

Neither met the deadline. The first also lowered 10 fast trainers beside two slow links from 1.0 to 0.6 steps a round, probably because capacity was kept for neighbors that had gone to another source.
