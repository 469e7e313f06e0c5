# H771: a peer on a slow link cancelled every download

**Found by.** An independent tester (a language model), on real processes behind a kernel token bucket. It came with [the replacement of slow sources](../slow-links.md#sources), and was in no release.

**Symptom.** The link of one of 13 trainers fell to 64 kbit/s, with 131,072 parameters and 5 s rounds. In the next 40 rounds it received 1.3 MB and no block, replaced 49 sources, and was never a leaf. Without replacements, it got 36 blocks.

**Cause.** A reply that has not arrived counts as a rate of 0, so its source was replaced after a quarter of a round. All connections share the link's one queue, in which the cancelled reply stayed and delayed the next.
A cancelled call also measures nothing. The simulator and `Shaping` share a link fairly among connections, and did not show it.

**Fix.** Each source that is replaced before its reply doubles the wait for the next one. A download within two review intervals resets that. A like run then replaced 5 sources in 35 rounds, received 23 blocks, and was a leaf after 15 rounds.
The wait has a limit of 32 rounds, and any download lowers it to about twice its own duration. At first it had neither, so a peer whose downloads were never prompt stopped replacing silent sources.
A first attempt reset the wait after any download, and received 2 and 8 blocks in two runs.

**Test.** `tests/engine/test_slow_sources.py`.

**Cost.** A fast peer that replaces several silent sources in a row waits longer for each: 0.25, 0.25, 0.75 and 1.75 rounds.
