# P3: a neighbor received one phone's own metric values

**Found.** By reading the code; see [metric privacy](../metric-privacy.md).

**Symptom.** A phone's first share of a window, and its handover, carried its own mean and example count.

**Cause.** Shares of metrics were not masked. Additive blinding falsifies the mean when one part is lost, as that entry measured.

**Fix.** Metrics go through [masked batches](../metrics-in-batches.md), also before a stop.

A stop has one batch for each name, so a name that the neighbors lack no longer exposes the others. That costs up to 7 more calls for each further name.

**Still open.** A batch in which fewer than 3 peers have values goes ahead. It counts in `exposed_uploads` and `unmasked_metric_shares`.

**A failed attempt: deferral.** In commit e5bd1fab, a peer saved such values, and added them to its next hidden upload. Nothing was exposed, and six nights of 12 real phones reported exactly their 221,112 examples. But single windows were off by a quarter and more,
and independent testers (language models) found wrong answers in plain use:

| Case | Result |
|---|---|
| Six phones took turns, two at a time, beside 3 hosts (W950) | The windows with the losses 10 and 6 were empty. The next, in which all recorded 2, reported 6. |
| A retry after a restart, and a rollback | [W921](W921-retry-of-a-deferred-metric.md) and [W922](W922-deferred-metrics-cross-a-generation.md) |
| A phone defers in many jobs | Its count dwarfs a window, which shows its mean to every reader. An age limit would turn that into a loss. |

A wrong mean is worse than a counted exposure, so it was undone. Dropping the values instead would leave phones that take turns without any metrics.

If only one peer stays, no design counts the last phone's value and hides it: that peer learns the window's total, and had the total without that phone. If two stay, each could keep an additive share, and add it in the owner's batch.
That was not built. One missing share would spoil the sum, and a holder that stops must find a successor that lacks the other share.

A tester (a language model) checked this argument, which holds only if one peer stays, and reran the six phones on real processes after the undo: the windows had 10, 6 and 2.

**Test.** `test_no_message_has_the_metric_value_of_one_peer`, `test_phones_that_take_turns_count_in_their_own_window` and `test_a_stopping_peer_hides_each_name` in `tests/metrics/test_privacy.py`. The last is expected to fail for a rare name.
