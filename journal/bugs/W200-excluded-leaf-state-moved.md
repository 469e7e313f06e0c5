# the optimizer state of an excluded leaf followed a shared layer

**Found by.** A language model's independent check of the connectors. It came from the fix for W20.

**Symptom.** In JAX, a personal LayerNorm's scale went from 0.97 to 1.38 when another peer added 0.5 to the shared one.

**Cause.** State leaves were matched with the averaged parameters only, by shape and path suffix.

**Fix.** A state leaf that matches a local leaf of the same parameter tree is left alone.

**Test.** `test_the_copy_of_an_excluded_array_does_not_follow_a_shared_one`.

**Cost.** None.
