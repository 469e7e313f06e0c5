# H7: limits of a spent budget (open)

**Found by.** Earlier tests of [budgets](../budget.md).

**Symptom.** Opening raises `StorageError` once `disk_bytes` is spent. Other peers can drain a reserve, and a handover then
times out. 4 of 400 seeds with budgets failed. The last phones awake worsen the model.

**Cause.** Each opening saves a new incarnation with a copy of the pending mass. The reserve also pays for other peers'
requests. The seeds were not traced.

**Fix.** Not attempted. Exempting openings would let a crash loop exceed `disk_bytes`.

**Test.** `test_a_dormant_peer_opens_after_restarts_have_spent_its_disk_budget`, expected to fail. It shows only the first
symptom.

**Cost.** None.
