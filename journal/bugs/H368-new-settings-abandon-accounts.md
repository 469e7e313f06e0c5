# H368: new settings made running owners abandon their accounts (fixed)

**Found by.** An independent tester (a language model), on real processes.

**Symptom.** While most of the weight slept, 12 changes of the settings opened 104 accounts, and no update was final after 60 rounds.

**Cause.** New settings, like the end of a dormant period, replace the engine. The new one waited for witnesses as after a restart, although no disk is restored within a process.

**Fix.** It inherits the confirmation of the old engine.

**Test.** `test_new_settings_leave_a_running_owner_its_account` in `tests/protocol/test_short_runs.py`.

**Cost.** None.
