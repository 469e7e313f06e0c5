# L412: peers that stop while their window is collected lose their metrics (partly fixed)

**Found by.** An independent tester (a language model), on real processes. It explains why nights without faults lost 1 to 10% of the examples.

**Cause.** A peer takes its masked upload for delivered. The masks cancel only in the whole batch, so one member that fails voids it, and the repeat lacks those that have stopped since.
Without any fault, a member failed by starting its own stop between the invitation and the upload.

**Fix.** A member that has accepted any invitation postpones its stop, as it did for cover. Of 32 simulated stops of 9 peers in 12 around the collection, 8 lost examples before and 5 after, and the mean loss fell from 6.6% to 0.8%.

A batch could still fail after an upload, above all if a member fell asleep, and the stopping peer cannot wait for that timeout within its 2 s. It now asks the aggregator to end the attempt, 0.5 s after its upload at the earliest (`metrics/flush.py`).
The aggregator repeats the batch without the silent members, while the peer is still there. If no repeat follows, the peer hides its values among its neighbors, like any that it has not sent. An aggregator's own stop waits for its batch too.

In 32 simulated stops of 9 peers in 12, from the first invitation on, half had a member that fell asleep after its reply:

| | Runs with a sleeper that lost examples | Mean loss in those 16 runs | Runs without a sleeper that lost any | Exposed uploads |
|---|---|---|---|---|
| Before | 16 | 78% | 0 | 44 |
| After | 2 | 1% | 0 | 16 |
| With the copy below, and later changes of the collections | 0 | 0% | 0 | 18 |

On 7 real processes with 160 ms round trips, one member was paused 1.2 to 1.44 s after a window's end, and three others got SIGTERM 0.4 s later. Of four such windows, three had 400 of 700 examples before, and all had 700 after.

| Rejected | Reason |
|---|---|
| Always hand a covered copy over | If the first upload counts after all, the owner must drop that copy, and with it the neighbors' cover, which they have subtracted. An uncovered copy would expose its values. |
| A short timeout for every batch of metrics | It drops slow members also when nobody stops. |
| The neighbors of the failed member reveal their masks | The stopped peer may be one of them. |

A crash of the owner also lost the values of all authors that had stopped since their uploads, for the 5 rounds until the window finishes. The owner now gives one neighbor a copy of each sum, unless a name has fewer than 3 contributors in it.

**Still open.** The upload of an author that stops is lost if the aggregator, the owner or a peer between them fails before that copy exists. Metrics are in memory only, so that is the loss of any crash.

**A failed attempt.** An author whose aggregator did not answer took its upload for lost, and [deferred](P3-neighbor-receives-own-metrics.md) its values. In 9 simulated crashes of the aggregator at different times, the 4 that had lost the author's values
then had them. But in the 4 in which the sum had been passed on, they counted twice, so it was not kept. Asking for the outcome in the next run would not help: after a partition, the author's side has a result without its upload, and the other side's replaces it.

A copy must therefore count in the same window, under the same id, and no one peer may read it. Two neighbors could each keep a pad of such a copy, and add it to a later batch. That was not built. Nearly every stop would need it, and in a large fleet each
copy needs a batch of its own, since one missing pad spoils the sum.

**Runs that reported only 61 to 86% of their examples.** Repeats of that tester's runs, with 2 hosts and 8 phones as real processes and one count for each window, showed no further bug:

| Faults | Reported of recorded examples | Where the rest went |
|---|---|---|
| None | 663 of 663 | |
| Clean stops and restarts | 570 of 570 | |
| New settings, also of the mixing mode | 523 of 523 | |
| All phones stop cleanly, three times | 204 of 311 | All 107 were in nine windows in which only the 2 hosts recorded. A name needs 3 contributors, and each window had `has_omitted_names`. |
| Pauses of several rounds, with new generations | 345 of 356 | 10 were in four windows that lacked a paused peer, about its own count in each. |
| Stops, of which 11 were kills | 431 of 456 | 24 were in six windows with kills, each of which lacked at most the killed peers' own examples. One had a single contributor. |

**Test.** `test_a_member_that_stops_after_its_invitation_does_not_void_the_batch` and `test_a_peer_that_stops_after_its_upload_keeps_its_values_if_the_batch_fails`. `test_a_peer_that_stops_after_its_upload_keeps_its_values_if_the_aggregator_crashes` has the crash, and is expected to fail before the sum.

**Cost.** The copy has 24 bytes for each peer of the fleet, once a window, between two peers and back. One call in a stop within 5 rounds of an upload, and up to 1.25 s of that stop's 2 s. A member that takes over 0.5 s longer than a stopping one waits for the next collection.
