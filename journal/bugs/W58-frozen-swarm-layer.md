# W58: a resumed phone served a frozen layer's random values

**Found by.** A language model's independent check of the clients.

**Symptom.** A layer that the swarm trains was frozen before a second join. It was never loaded, and no error was
raised.

**Cause.** A model with buffers may resume with the saved schema, and nothing checked that schema for frozen parameters.

**Fix.** `join` refuses them by name. The constructor, whose peer may have the whole state dict, does so if their values
differ from the estimate by over 1%.

**Test.** `tests/training/test_resumed_roles.py`.
