# W922: a window reported the former generation's loss

**Found by.** An independent tester (a language model), on real processes, in a check of the fix of [P3](P3-neighbor-receives-own-metrics.md).
Over 50 rounds after a rollback, a phone returned, and the window's mean loss was 49.9, where the new model's was 2.

**Cause.** Deferred values stayed on disk until any later window hid them, whichever model they described.

**Fix.** The switch of generation drops them.

**Test.** `test_a_new_generation_drops_deferred_values` in `tests/metrics/test_privacy.py`.

**Cost.** Those examples are in no window. Within a generation, deferred values still have no limit on their age.

Deferral has since been [undone](P3-neighbor-receives-own-metrics.md), and this fix and its test with it.
