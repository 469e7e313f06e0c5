# K24: one crash lost the metrics of peers that had stopped (fixed)

**Found by.** A documented limit.

**Cause.** A stopping peer gave its sums to one peer, which kept them in memory until the window's end. The owner's sums had one copy too, until [L412](L412-stop-during-metric-batch.md).

**Fix.** It gives them to two peers. Their manifests make the copy harmless. A sum that exposes a value [goes to only one](P1160-unhidden-metric-goes-to-two-peers.md).

**Test.** `test_the_values_of_a_stopped_peer_survive_the_crash_of_any_one_peer`. Among 9 real processes, three windows with a stop and then a kill had all examples.

**Cost.** One more call at a stop, for which it waits at most 0.25 s, and the owner gets each such sum twice.
