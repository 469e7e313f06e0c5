# W239: restoring a whole pytree reversed the undone step

**Found by.** A language model's independent check of the clients.

**Symptom.** With MADGRAD, Mechanic or COCOB, a restore of the parameters and the state submitted the undone step with the opposite sign. It came from the fix for W236.

**Cause.** An origin is constant, so the restore looked like one of the weights alone, and the origin moved.

**Fix.** A change of any state beside the copy shows that it was restored.

**Test.** `test_a_restore_of_the_whole_pair_moves_no_origin`.

**Cost.** A block copies that state too.
