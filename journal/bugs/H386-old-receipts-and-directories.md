# H386: waits for old receipts hung, and two inputs crashed a peer (fixed)

| Found by | Symptom | Cause | Fix | Test |
|---|---|---|---|---|
| The search over rollouts | A wait for an old receipt never returned, although all directories had upgraded. | It waited for the directories that 0.4 had noted as holders. That release also used the ids 2 and 3 for states without a holder, and a holder may have left. | Neither is waited for. | The rollout `1d0bd08-92` |
| A review (a language model) | A malformed old directory raised a bare `ValueError`. | The migration converts masses only when it writes or reads their blobs, outside the translation of errors. | They raise `CorruptDataError` too. | `tests/upgrade/test_malformed_directories.py` |
| An independent tester (a language model) | After `publish --number` from 2^32, every new peer stopped with `struct.error`. | A join had 32 bits for its generation, and so had the announcements of an upgrade. | Both hold any number that can be signed, for 4 more bytes a join. | `test_a_join_keeps_the_largest_generation_number` |
