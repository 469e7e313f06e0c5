# W24: statistics that a callback restored were submitted

**Found by.** A language model's independent check of the clients.

**Symptom.** A callback's `load_state_dict` between epochs halved the swarm's `running_mean`.

**Cause.** The callbacks' pause counted every change of a statistic, because it covered the first forward pass in
transformers.

**Fix.** The pause ends before that pass and counts nothing. A load inside a block with `updates_statistics` is a
replacement too.

**Test.** `tests/training/test_callback_accounting.py` and `tests/training/test_replacement_accounting.py`.
