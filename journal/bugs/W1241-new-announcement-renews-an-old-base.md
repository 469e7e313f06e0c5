# W1241: a new announcement let an expired base pass (fixed)

**Found by.** A tester (a language model) that read the fix of [W1120](W1120-step-outlasts-its-announcement.md), on real processes.

**Symptom.** An application announced a weight again just before it submitted, as assigning to `Trainer.weight` does. Two steps from one base then moved the model by 1.5 times their mean if the step had taken just over K rounds, and by 2 times if K had been raised.

**Cause.** The check used the bases of the present announcement, and a new one replaces those of an expired one.

**Fix.** The peer keeps the last base of the expired announcement, and saves it with the new one. Both cases now raise `StaleUpdateError` on real processes.

**Cost.** One more field in the record of an announcement.

**Test.** `test_a_new_announcement_does_not_renew_the_base_of_an_expired_one` in `tests/protocol/test_announcements.py`.

**Limit.** A second tester saw the old base pass if the application announced 0 after the expiry, restarted, and announced again. That has no test, and was not traced.
