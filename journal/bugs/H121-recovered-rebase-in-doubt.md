# H121: a recovered rebase left the updates of an earlier run in doubt

**Found by.** A language model's independent check.

**Symptom.** A member restarted and uploaded its rebase, and the owner was uninstalled. The recovery was exact, but every wait timed out.

**Cause.** A recovery released no doubt about an earlier run's updates, since their uploads might be unknown to it.

**Fix.** That applies only to a stripe on which the earlier run had left an update unpublished.

**Test.** `test_a_recovered_rebase_ends_the_doubt_about_the_updates_of_an_earlier_run`.

**Cost.** None.
