# H801: an owner held several stripes of float64 for each collection

**Found by.** The reference run at 20,000 peers, whose largest peak RSS was 485 MB, against 254 in 0.5.

**Trace.** Only one machine of 256 exceeded 216 MB, and it had that peak before the first update. It ran the founder, which owned all 8 stripes while 15,000 peers joined. The run recorded no peak for each peer.

**Cause.** Measured on synthetic offers and in the simulator:

- An offer takes 745 bytes, so those of 8 stripes take about 90 MB.
- A [draft](../block-drafts.md) kept each finished collection's task, with its sums. One with three collections held 4 stripes of float64, of 5 MB each at 5M parameters.
- Joins that share the founder's model have no mass, but their sums were expanded to zeros at every level.

**Fix.** A draft keeps only its total, and those sums stay empty. The run at 20,000 was not repeated.

**Test.** `tests/protocol/test_owner_memory.py`.
