# W12: the fleet's peer count can be off under churn, and a retried metric counts twice (open)

**Found by.** The developer's measurements.

**Symptom.** At 1,000 peers with 20 times Gemline's churn, the worst read was off by 22% in one run.

**Cause.** The count is estimated from 8 markers, and the cause of that outlier is not known ([fleet
metrics](../fleet-metrics.md)). `record_metric` has no id, so a retry and a second equal value are the same request.

**Fix.** None. Telling those requests apart needs an id in the API. The trainer never retries a metric.

**Test.** `test_a_retried_metric_counts_once` in `tests/fleet/test_metrics_handover.py` shows the second part. The first
needs `benchmarks/fleet_metrics.py --nat --churn-per-hour 2`.

**Cost.** None.
