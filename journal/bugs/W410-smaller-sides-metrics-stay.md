# W410: a peer served the smaller side's metrics for good after a heal

**Found by.** An independent tester (a language model), on real processes.

**Cause.** A read asked its neighbors only for the windows since its last answered request. During a partition, the same side answered, so no later request covered those windows.

**Fix.** A request lists the peer count of each result that its sender has, and the reply has all that are missing or better.

**Rejected.** A digest of the history. Peers that nobody reads have gaps, so digests would always differ, and each read would fetch everything.

**Test.** `test_a_peer_that_was_read_on_the_smaller_side_gets_the_larger_sides_results`.

**Cost.** A peer that is read sends up to 720 pairs of integers to three neighbors twice a window.
