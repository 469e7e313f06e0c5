# W12: the fleet's peer count can be off under churn, and a retried metric counts twice (partly fixed)

**Found by.** The developer's measurements.

**Symptom.** At 1,000 peers with 20 times Gemline's churn, the worst read was off by 22% in one run.

**Cause.** A peer whose neighbors returned only its own mass kept a half-mixed result, which looked settled because no share moved it.
Its weight decayed meanwhile. In one simulated run of 1,000 peers, 852 results with a weight under 0.001 were up to 9% off the
median, apart from one count of 2, and the other 3,317 up to 1.6%. `record_metric` had no id, so a retry and a second equal value were the same request.

**Fix.** A peer withholds a result with a weight under 0.001, and a read fetches that window from a neighbor.
`record_metric` takes a `metric_id`, and the peer ignores a repeat. The trainer never retries a metric.

A clean stop, which hands the values over, saves the ids in up to 80 kB (`test_a_retry_after_a_restart_is_ignored`).

**What remains.** Without an id, a retry and a second equal value are the same request. A retry after a crash counts twice if the value
had already been shared. Saving ids at each call would instead ignore the retry of every value that the crash has lost.

**Test.** `test_a_retried_metric_counts_once` and `tests/peer/test_metric_retries.py`.
`test_mass_that_has_drained_is_not_reported`. The figures are from `benchmarks/fleet_metrics.py --nat --churn-per-hour 2 --seed 1`.

**Cost.** Memory for up to 10,000 ids. Behind NAT, a fifth of the results are fetched instead of computed.

**Later fix.** A `Client` generates the id, and reuses it after a call without a response (`tests/peer/test_local_api.py`).

With [metrics in batches](../metrics-in-batches.md), the peer count is an exact sum (`tests/metrics/test_faults.py`). The ids are now a log record, which is synced when their values are sent, and
not a file that a clean stop writes. A retry after a crash therefore counts only if the value was lost (`test_a_retry_after_a_restart_counts_only_if_the_value_was_lost`).

**Why the rest has no fix.** The library's own callers cannot count twice: a `Client` supplies the id, a trainer never retries, and `Peer.record_metric` has no response to lose. That leaves a program that posts to `/v1/metrics`
without an id, or retries through another `Client` object. In one execution the response to its request is lost and it repeats the request. In another it gets the response and records an equal value, such as a second count of 1.
The peer reads the same bytes and writes the same response in both, and the two need different sums. Requiring an id would refuse every caller of the earlier releases.

A tester (a language model) checked this argument, and found no gap.

**Expected failure.** `test_a_retried_metric_counts_once` in `tests/protocol/test_known_issues.py`.
