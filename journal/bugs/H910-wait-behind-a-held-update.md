# H910: the wait for a final update never returned behind a held update of the other kind

**Found by.** A tester (a language model), on real processes.

**Symptom.** In a swarm of 32 with default settings, one peer saved a step, which lacked a full batch, and then a plain update. That update was final, but its wait still timed out after 50 rounds.
Under `hold`, so did the wait for a step after a held plain update. A published step between two held plain updates was never final.

**Cause.** Steps and plain updates share one sequence of indexes, but fill separate batches. A wait covered all earlier indexes, and the index range of an entry of plain updates spans the steps between them.

**Fix.** A wait covers only the earlier updates of its own kind, and the finality of a step ignores those ranges. `Status.mixed_update_index` still covers both kinds ([H1165](H1165-held-plain-update-blocks-trainer.md)).

**Cost.** A caller that saves both kinds must wait for the last of each.

**Test.** `tests/protocol/test_mixed_updates.py`.
