# H1165: a held plain update blocked the trainer of its peer (fixed)

**Found by.** A tester (a language model), after the fix of [H910](H910-wait-behind-a-held-update.md).

**Symptom.** Under `hold`, one of four real peers had a plain update without a full batch. In 40 rounds its trainer saved no step, and the others 39.

**Cause.** A trainer saves a step once all earlier updates of its peer are published or lent, whatever their kind.

**Fix.** Under `hold`, `Status.lent_update_index` passes over plain updates, which enter the estimate like those of any other peer. The same trainer then saved 36 steps, with a kill of its peer, and the model agreed with all receipts.

**Test.** `test_a_held_plain_update_does_not_block_the_trainer_of_its_peer`.

**Cost.** None. `suspend` still waits for the plain update.
