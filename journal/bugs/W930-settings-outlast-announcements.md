# W930: a longer round period or staleness limit let steps from one base count whole (fixed)

**Found by.** An independent tester (a language model), on real processes.

**Symptom.** Four trainers announced steps from one base, and `configure` then made the round ten times as long. They finished 8 to 14 of the new rounds later, and each step counted whole instead of a quarter.

**Cause.** An announcement ended after K rounds of the settings under which it was made, while its base was accepted for K rounds of the new ones. No block counted those trainers, and their steps were taken for ones from the newest base.

**Fix.** Each new engine extends the announcement until its base is stale under the present settings. That uses the base's round index, which is saved, so it also holds after a restart.

**Cost.** None.

**Test.** `test_an_announcement_lasts_while_new_settings_accept_its_base`.
