# W18: a checkpoint loaded before a step of zero was submitted

**Found by.** A language model's independent check of the clients, and a trial of public bug reports.

**Symptom.** A phone restored a checkpoint and warmed up from a learning rate of 0. The swarm returned from 3 to the
checkpoint's 1.

**Cause.** One step that directly followed a load was enough to take loads for the loop's way to train.

**Fix.** The first such load stays in the model but out of the progress. It counts only once the next step follows a
load too, or at a synchronization if no optimizer can have taken the step.

**Test.** `tests/training/test_replacement_accounting.py`.

**Still wrong.** Two loops cannot be told from one that trains by loading ([L44](L44-single-load-dropped.md)): one that
restores the checkpoint into the copy that it trains, and one without an optimizer or `.grad` that synchronizes after a single step
of zero. Both are expected failures.

No fix is possible for them. In both, the trainer sees only `load_state_dict(values)` and `step()`. A loop that has trained a copy
to the same `values` makes the same calls, and is promised to be submitted.

**The correct loop.** `tests/training/test_ambiguous_loops.py` has the correct counterpart, and passes.

A tester (a language model) checked that both loops have the same calls and values, and found no gap.
