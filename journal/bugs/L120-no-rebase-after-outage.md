# L120: no rebase after training with provisional weight

**Found by.** A language model's independent check of the clients.

**Symptom.** A killed phone returned after an outage of the seed had ended, and pulled both nights' training from 10 to 7.5.

**Cause.** Provisional steps counted in no lead. The jump detector took them for a pull of old mass, which cancelled the first night's lead too.

**Fix.** Both count the provisional distance.

**Test.** `tests/training/test_rebase_provisional.py`.

**Cost.** None.
