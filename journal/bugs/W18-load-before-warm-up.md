# W18: a checkpoint loaded before a step of zero was submitted

**Found by.** A language model's independent check of the clients, and a trial of public bug reports.

**Symptom.** A phone restored a checkpoint and warmed up from a learning rate of 0. The swarm returned from 3 to the
checkpoint's 1.

**Cause.** One step that directly followed a load was enough to take loads for the loop's way to train.

**Fix.** The first such load stays in the model but out of the progress. It counts only once the next step follows a
load too, and is at least a tenth as large.

**Test.** `tests/training/test_replacement_accounting.py`.

**Cost.** A loop that trains by loading loses its first step if it synchronizes before the second. That is counted in
`weight_replacements`.
