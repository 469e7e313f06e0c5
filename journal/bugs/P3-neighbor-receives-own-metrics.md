# P3: a neighbor receives one phone's own metric values

**Found.** By reading the code; see [metric privacy](../metric-privacy.md).

**Symptom.** A phone's first share of a window, and its handover, carry its own mean and example count.

**Cause.** Shares of metrics are not masked.

**Not fixed.** Additive blinding falsifies the mean when one part is lost, as that entry measured. Masked batches were not built. They need a
collector, which pairs lack and whose failure would lose a whole group's window. A name that few members of a batch record, and a peer
that closes within a window, would still be exposed or else be missing from the result.

Each window in which a peer sends its own values counts in `exposed_uploads` and `unmasked_metric_shares`.

**Test.** `test_no_share_has_the_metric_value_of_one_peer` in `tests/protocol/test_exposure.py`, an expected failure.
