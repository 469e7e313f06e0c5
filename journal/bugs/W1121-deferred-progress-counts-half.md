# W1121: progress that an interrupt had deferred counted half, and so did the next interval (fixed)

**Found by.** A tester (a language model), as a lead. It repeats on real processes.

**Symptom.** A loop was interrupted while its last step was unpublished, so it saved its progress as deferred. The next run's `join` returned before that step was published. The three intervals counted 1, 0.5 and 0.5 times.

**Cause.** `join` waited only until the peer was current. The progress stayed deferred, and the first interval was averaged with it, as if the peer had been offline.

**Fix.** With deferred progress, `join` also waits until the peer takes a step, within the same `mix_timeout_rounds`. The intervals now count 1 each. If the earlier step takes longer, they still count as their mean, like any deferred intervals.

**Rejected.** A job submits such progress at once, behind the pending step. A loop trains on while its peer lacks a batch, so each restart would queue another whole step from about the same model.

**Cost.** Such a `join` takes up to `mix_timeout_rounds`.

**Test.** The last two in `tests/training/test_interrupted_intervals.py`.
