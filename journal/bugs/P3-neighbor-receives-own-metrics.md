# P3: a neighbor received one phone's own metric values

**Found.** By reading the code; see [metric privacy](../metric-privacy.md).

**Symptom.** A phone's first share of a window, and its handover, carried its own mean and example count.

**Cause.** Shares of metrics were not masked. Additive blinding falsifies the mean when one part is lost, as that entry measured.

**Fix.** Metrics go through [masked batches](../metrics-in-batches.md), also before a stop.

A batch in which fewer than 3 peers had values still went ahead: at a stop without two neighbors that had all of the peer's names, and for a late offer. From 8 members on, the peer now saves such values, and adds them to its next hidden upload.
The window that lacks them has `has_omitted_names`. A stop also has one batch for each name, so that a rare name does not defer the others.

No design counts every value in its own window and hides it. If one peer remains after the last phone has stopped, it learns the window's total, and it had the total without that phone.

| Rejected | Reason |
|---|---|
| Drop such values | The last phones of a night would lose a window, and a name that is recorded only at a job's end would never appear. |
| Add deferred values to the next window, whoever has values in it | Built first. They were lost if it had under 3 contributors: in 2 of 30 simulated nights. |
| Two additive shares, on two peers that stay | Not built. It needs two such peers for the rest of the window, and other values to hide among, so it would still need deferral. |

**Cost.** A window can have values that were recorded before it. Of 12 phones that became dormant together beside one seed, 2 to 6 deferred theirs. One sync for each deferral, and one when the values leave. Up to 7 more calls for each further name at a stop.

**What remains.** A swarm of fewer than 8 members publishes even one contributor's value, so it defers nothing.

**Test.** `test_no_message_has_the_metric_value_of_one_peer` and `test_a_peer_that_stops_without_cover_defers_its_values_and_they_count_once` in `tests/metrics/test_privacy.py`.
Among 9 real processes, a lone phone's 100 examples were in no window until it had restarted, and then counted once.
