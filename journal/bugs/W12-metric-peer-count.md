# W12: the fleet's peer count can be off under churn, and a retried metric counts twice (partly fixed)

**Found by.** The developer's measurements.

**Symptom.** At 1,000 peers with 20 times Gemline's churn, the worst read was off by 22% in one run.

**Cause.** The count is estimated from 8 markers, and the cause of that outlier is not known ([fleet
metrics](../fleet-metrics.md)). `record_metric` had no id, so a retry and a second equal value were the same request.

**Fix.** `record_metric` takes a `metric_id`, and the peer ignores a repeat. The trainer never retries a metric.

**What remains.** Ids are in memory, like the metrics, so a retry after a clean restart counts twice. The peer count was not investigated.

**Test.** `test_a_retried_metric_counts_once` and `tests/peer/test_metric_retries.py`. The peer count
needs `benchmarks/fleet_metrics.py --nat --churn-per-hour 2`.

**Cost.** Memory for up to 10,000 ids.
