# W195: a published update left the estimate when heavy peers returned

**Found by.** The simulator's fault search, in seed 14, after an unrelated change of timing.

**Symptom.** A light peer reported an update as published while its estimate had 6% of it.

**Cause.** Its owner had averaged with a group of 19 times the weight, which had just returned. That group's stale mass was still entering by halves.

**Fix.** Such an exchange starts a dilution ([W126](W126-weight-in-transit.md)), so earlier updates wait for a complete publish.

**Test.** `tests/protocol/test_stale_gossip.py`.

**Cost.** A wait after such an exchange takes at least one more round.
