# H7: limits of a spent budget (partly fixed)

**Found by.** Earlier tests of [budgets](../budget.md).

**Symptom.** Opening raised `StorageError` once `disk_bytes` was spent. Other peers can drain a reserve, and a handover then
times out. 4 of 400 seeds with budgets failed. The last phones awake worsen the model.

**Cause.** Each opening saved a copy of the pending mass, for which nothing was reserved. The reserve also pays for other peers'
requests. The seeds were not traced.

**Fix.** An opening reuses the last opening's copy if the mass has the same digest, and a limit of at least 44.5 bytes a parameter
reserves one copy. Exempting openings would let a crash loop exceed `disk_bytes`.

**What remains.** With a smaller limit, or after a handover that exceeded its reserve, the first opening can still fail.
The other symptoms were not attempted, and have no test.

**Test.** `test_a_dormant_peer_opens_after_restarts_have_spent_its_disk_budget` and `test_the_disk_reserve_covers_a_handover_and_an_opening`.

**Cost.** 8.5 bytes a parameter of a disk budget, and one hash of the mass at each start.
