# H52: new peers could not join after the phones had stopped

**Found by.** A language model's independent check of the trainer's fixes.

**Symptom.** After one phone had closed and the last had suspended, each new `join` timed out, although the seed had the
newest estimate.

**Cause.** The fix for W17 served a stale estimate only with all known weight, or after `departure_timeout_s`.

**Fix.** A peer also serves it if its last partner announced its departure and it holds over half of the known weight.

**Test.** `tests/protocol/test_newest_estimate.py`.

**Cost.** A minority that trains in a partition may have a newer estimate. With half of the weight or less, or after a
restart of the seed, new peers still wait.
