# W54: `torch.distributed.checkpoint.load` was submitted

**Found by.** A language model's independent check of the clients.

**Symptom.** The swarm fell from 10 to 0.06.

**Cause.** It overwrites the tensors of `state_dict()` in place, before any load hook runs.

**Fix.** It logs its start and its end, and a filter on that logger marks the change between them as a load. Inferring
the load from a `state_dict()` call lost training ([L41](L41-state-dict-in-swap.md)).

**Test.** `tests/training/test_replacement_accounting.py`.

**Cost.** The logger is internal to PyTorch, and was checked in 2.13 only. It stays enabled despite `logging.disable`.
