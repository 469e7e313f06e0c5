# W43: a peer that slept while the round was lengthened moved the swarm ahead

**Found by.** A language model's independent check of the operator's tools.

**Symptom.** `swarm_round_index` jumped by 140 on every peer, and a recent base was refused.

**Cause.** The sleeper counted its absence in the old, short rounds, and swarm time jumps to the latest. Separately, the
saved swarm times of doubts, forwarded sums and the heaviest peer kept the old unit.

**Fix.** A peer that learns of a longer period drops the rounds that it counted with no partner, down to the time in the
`Hello` of the peer with the new settings. The record `RoundPeriodChanged` converts the saved times. Peers that went on
mixing with each other in the old period have really had those rounds, and still move the counter.

**Still open.** The two sides have counted different numbers of rounds, so a common counter must jump on one or go back on the other.
Going back is unsafe for peers that have mixed: their saved doubts and forwarded sums are ordered by swarm time, so a wait could return early.

**Test.** `tests/protocol/test_round_period.py`.

**Cost.** The sleeper's own `swarm_round_index` goes back. One more kind of record.

**With labelled shares** the argument holds for other state: heartbeats of one height and the ids of accounts are ordered by swarm time, so a side that went back would
ignore its owners until it had caught up with its own past. No new attempt was made. The jump moves no mass.

**Attempt.** We let every peer that learns of a longer period take the round of the partner that has it, even after mixing with others. In the simulator, the healed sides at 13 and 103 then went on from 19 instead of 126.
But a peer that had been off for 100 rounds, and was the first to get the new settings, set the whole swarm back from 103 to 8, and a new peer set it from 1,000 to 0. The old side gets the same Hello in all three runs, so it was not kept.

**Check.** A tester (a language model) found a third option, not built: the side that is ahead could slow its counter until the other has caught up, which neither jumps nor goes back, but leaves two counters for about as many rounds as the jump.
That would break the promise that `swarm_round_index` is equal on all connected peers.
