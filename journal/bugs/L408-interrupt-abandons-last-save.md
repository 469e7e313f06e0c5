# L408: an interrupt during the last save lost the progress

**Found by.** An independent tester (a language model), on real processes.

**Symptom.** `interrupt()` came while the `synchronize` at the end of a `with` block waited for the previous step. The steps, `step_count` and `user_state` since the last update were lost without a warning.

**Cause.** Calls were protected from an interrupt only if it had come before the save began.

**Fix.** `synchronize` and `suspend` repeat an interrupted save, without waits. A job never abandons a call that saves.

**Test.** `test_an_interrupt_during_the_last_save_does_not_abandon_it`.

**Cost.** With a `Client` whose peer is silent, such a call returns 0.8 s later.

**The same with a budget.** The tester also read that a `with` block or a callback which ends while its peer is throttled saved nothing, although `suspend` does. Both now save the progress as deferred
(`test_a_block_that_ends_while_its_peer_is_throttled_saves_its_progress`).
