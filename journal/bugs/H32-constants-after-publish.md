# H32: other `constants` joined after a `publish`

**Found by.** A language model's independent check of the operator's tools.

**Symptom.** The peer opened and got receipts, but never mixed.

**Cause.** Constants were compared only within one generation, and a new peer starts in generation 0.

**Fix.** They are compared whenever the schemas are equal.

**Test.** `tests/peer/test_changed_settings.py`.

**Cost.** Peers with other constants no longer download a generation of the same schema from each other.
