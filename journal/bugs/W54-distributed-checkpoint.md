# W54: `torch.distributed.checkpoint.load` was submitted

**Found by.** A language model's independent check of the clients.

**Symptom.** The swarm fell from 10 to 0.06.

**Cause.** It overwrites the tensors of `state_dict()` in place, before any load hook runs.

**Fix.** `state_dict()` takes a snapshot of the progress. What has changed since is a replacement if those same tensors
are then loaded, or if it is far more than a step and no optimizer made it.

**Test.** `tests/training/test_replacement_accounting.py`.

**Cost.** One copy of the progress for the first `state_dict()` call after each step.
