# H362: an idle owner did not absorb its account once it was confirmed (fixed)

**Found by.** An independent tester (a language model), on real processes.

**Symptom.** After a restart of all peers, an update was not final until another was published.

**Cause.** The owner looked for accounts to absorb only when its replica had changed, and a confirmation does not change that.

**Fix.** It checks in every pass. That exposed [L363](L363-idle-fork-replaces-updates.md), which this bug had hidden from two restore tests.

**Test.** `test_an_idle_owner_makes_its_resumed_update_final_once_it_is_confirmed` in `tests/protocol/test_short_runs.py`.

**Cost.** None.
