# H7: limits of a spent budget (partly fixed)

**Found by.** Earlier tests of [budgets](../budget.md).

**Symptom.** Opening raised `StorageError` once `disk_bytes` was spent. Other peers can drain a reserve, and a handover then
times out. 4 of 400 seeds with budgets failed. The last phones awake worsen the model.

**Cause.** Each opening saved a copy of the pending mass, for which nothing was reserved, and 64 KiB of zeros ahead of the log. The reserve also pays for other peers'
requests. The seeds were not traced.

**Fix.** An opening reuses the last opening's copy if the mass has the same digest, and a limit of at least 44.5 bytes a parameter
reserves one copy, which no handover may spend. A reopened log gets no zeros during its first 4 KiB. Exempting openings would let a crash loop exceed `disk_bytes`.

A first attempt only reused and reserved the copy. Its test still failed, because each opening wrote 66 kB, nearly all of it those zeros.

An opening that still cannot pay for the copy omits it. That run stays dormant and moves no mass, so the next start replaces its incarnation and saves the copy.

**Not fixable.** Each opening writes a few records, so a hard limit allows only finitely many. Other peers' requests are paid from the same limit, and a member cannot hand over without answering them.
The four seeds and the last phones awake were not attempted, and have no test.

**Test.** `test_a_dormant_peer_opens_after_restarts_have_spent_its_disk_budget`, and the last three tests of `tests/peer/test_budget.py`.

**Cost.** 8.5 bytes a parameter of a disk budget, and one hash of the mass at each start.

## With accounts

**Symptom.** In the simulator, a newcomer downloaded 20 MB from a peer that was handing over on its reserve.

**Cause.** A stopping peer adds no further sums and takes no tunnels, but still served every catch-up.

**Fix.** With a budget, it refuses large replies for a stripe once as many neighbors have that stripe as a `leave` requires. The caller asks another neighbor, as it would after the stop.

**Test.** `test_a_newcomer_does_not_download_the_model_from_the_reserve_of_a_budget` in `tests/protocol/test_slow_links.py`.

**What remains.** Downloads, sums and tunnels that began before the handover still finish on the reserve, and so do the blocks that no neighbor has yet. Refusing those blocks would keep the handover from ending.

**Check.** A second language model found that the argument holds for openings, and for blocks that no neighbor has. There is none for transfers that have already begun: the peer could cancel those that another neighbor can serve. That was not tried.

**Expected failure.** `test_a_running_download_takes_nothing_from_the_reserve_of_a_budget` in `tests/protocol/test_known_issues.py`.
