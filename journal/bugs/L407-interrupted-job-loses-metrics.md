# L407: an interrupted job lost its metrics if one neighbor was asleep

**Found by.** An independent tester (a language model), on real processes.

**Cause.** The trainer closed its peer with a timeout of 0.4 s, but the handover of the metrics always planned with 2 s. It waited 0.7 s for the silent member of its batch.

**Fix.** The handover plans with the timeout of the close, which after a suspend is now 0.5 s.

**Test.** `test_a_short_close_hands_over_in_time_although_a_neighbor_is_silent`.

**Cost.** In such a close, a neighbor must answer within 0.18 s to give cover. With under two that do, the values are exposed ([P3](../../docs/fleet-metrics.md#privacy)) where they were lost.
