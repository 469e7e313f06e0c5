# P3: a neighbor received one phone's own metric values

**Found.** By reading the code; see [metric privacy](../metric-privacy.md).

**Symptom.** A phone's first share of a window, and its handover, carried its own mean and example count.

**Cause.** Shares of metrics were not masked. Additive blinding falsifies the mean when one part is lost, as that entry measured.

**Fix.** Metrics go through [masked batches](../metrics-in-batches.md), also before a stop.

**What remains.** A batch in which fewer than 3 peers have values goes ahead. It counts in `exposed_uploads` and `unmasked_metric_shares`.

**Test.** `test_no_message_has_the_metric_value_of_one_peer` in `tests/metrics/test_privacy.py`.
