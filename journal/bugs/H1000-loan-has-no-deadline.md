# H1000: a slow upload delays the lent steps without a bound (open)

**Found by.** Two testers (language models), on real processes. In small swarms, the fix for [P711](P711-dropped-step-is-exposed.md) caused it, and no release has it there.

**Symptom.** Ten fast peers and one on a link of 30 kbit/s save a step of 60,000 values each, in rounds of 1 s. The fast ones then save another whenever the last is published or lent.

| Case | Rounds until the first fast steps are published |
|---|---|
| The slow peer is late in their batch | 67, 70, 73, 112, and in two runs not by their ends, after 45 and 110 |
| The same before that fix | 5.8 to 8.0 in three runs |
| It is paused in round 6 | 9.7 |
| Its link is not limited | 1.2 |

The ten fill a batch by themselves, so a slow peer should delay them by at most 4 rounds. They keep training at about 0.9 steps a round, and no step was dropped.
But `mixed_update_index` does not advance, and `wait_for_estimate(mixed_after=)` times out for their later steps too, since it waits for earlier ones. The lent steps are not final meanwhile, and count whole although they are then over K rounds old.

**Cause.** Lenders upload at the start of the slow batch, and the loan lasts for as long as that runs. The batch drops no member that is alive.

**Fix.** None was attempted. A deadline alone would fail each slow upload that outlasts it, so that step would be exposed or never published.
Left to try: agree on the masks first, and let the lenders upload their newest steps only once the slow upload has arrived.

**Test.** `test_a_slow_upload_delays_the_publication_of_a_full_batch_by_at_most_4_rounds` in `tests/protocol/test_straggler_costs.py` is expected to fail. It restores a check of [H541](H541-slow-member-holds-batch.md) that the fix for P711 removed.
