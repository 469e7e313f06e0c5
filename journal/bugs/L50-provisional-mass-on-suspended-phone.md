# L50: a suspended phone kept other phones' updates

**Found by.** A language model's independent check of the fix for H10.

**Symptom.** An idle phone suspended and was uninstalled. A confirmed update then counted 0.2 instead of 1.

**Cause.** Each member absorbs provisional mass for all updates, and only `leave` passed it on.

**Fix.** Every handover commits it to a successor, which keeps it as its own provisional mass.

**Test.** `test_a_suspended_phone_keeps_no_updates_of_other_phones`.

**Cost.** One float64 model in such a `suspend`, and an appended field in `MassShare`. The last running peer with provisional updates times out in `suspend`, as one with weight does.
