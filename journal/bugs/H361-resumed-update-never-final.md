# H361: an offline update never became final after any owner's uninstall (fixed)

**Found by.** An independent tester (a language model), on real processes.

**Symptom.** An update that was saved offline, and never retried, was not final after 400 rounds with all peers online.

**Cause.** An unconfirmed peer marked its pending entries as possibly uploaded to every account on its disk, in case it had been restored. A destroyed owner's account never decides that.

**Fix.** Such an entry has one doubt, about `RESUMED_ACCOUNT_ID`, which ends at a swarm round, 240 to 360 rounds later. It ends at once when the stripe has one account. An overdue peer did not doubt at first ([L500](L500-restored-snapshot-in-a-sleeping-swarm.md)).
All these entries share at most four tentative sums, where each set of known accounts had its own.

| Rejected | Reason |
|---|---|
| The author uploads again once it is confirmed | That voids the others in its tentative sum, and two sums differ by one update. |
| The author ends the doubt with a message | One uninstalled author would keep its whole batch tentative. |

**Test.** `test_an_offline_update_becomes_final_although_an_earlier_owner_was_uninstalled` in `tests/protocol/test_short_runs.py`.

**Cost.** If an unnoticed snapshot stays behind a partition for longer than that, an entry that its original has published counts twice. A partition with that owner and its uninstall look the same,
so no rule can tell them apart. Doubts that 0.5 has saved stay, since they look like those of real uploads.
