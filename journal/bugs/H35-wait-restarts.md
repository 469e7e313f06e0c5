# H35: each restart began the wait for weight again

**Found by.** A language model's independent check of the core under load.

**Symptom.** With sessions shorter than the wait, an update that lacked weight was never published.

**Cause.** The start of the wait was only in memory.

**Fix.** The wait counts from the receipt of the oldest unpublished update. Each session still searches for 2 rounds, or for 8 if its group has no weight or under half of its total.

**Test.** `test_the_wait_for_weight_continues_across_restarts`.

**Cost.** None.
