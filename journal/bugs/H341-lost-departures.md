# H341: consecutive leaves lost departures and joins

**Found by.** An independent tester (a language model), with six of seven real peers leaving one after the other.

**Symptom.** The last peer still counted a leaver as a member, so it was never current, and could neither publish nor suspend. A whole join could be lost in the same way.

**Cause.** A leaver gave its successor only its own departure. The successor floods joins four times a round, and could leave sooner.

**Fix.** Unless the two maps have the same digest, the leaver asks for the digests of the successor's buckets, and sends its rows of each bucket that differs.
The successor syncs its whole map before it confirms, since floods are saved without a sync.

**Rejected.** The whole map is 1.1 MB at 20,000 joins. Waiting for equal digests need not end under churn.

**Test.** `test_consecutive_leaves_lose_no_departure` and `test_a_successor_syncs_the_joins_that_only_the_leaver_has` in `tests/protocol/test_succession.py`.

**Cost.** One kind of call. A leave can take one more round trip, with up to 16 KB of digests.
