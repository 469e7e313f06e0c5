# L501: a void entry of a copy took rescued updates along (fixed)

**Found by.** An independent tester (a language model), on real processes.

**Symptom.** A fork was [rescued](../fork-rescue.md). Later, a copied directory and its original sent one pending update on two sides of a partition. After the heal, the rescued final update was missing for good.

**Cause.** Retries with the same doubts share a tentative sum, and a rescued sum had the doubt of a copy's entry. The original made that entry final, which voided the sum.
Authors retry the entries of a void sum, but those of rescued entries have seen them final and dropped them.

**Fix.** A rescued sum has its doubt at another height, and sums are shared only at equal heights of that doubt.

**Test.** `test_a_void_entry_of_a_copy_does_not_take_rescued_entries_along` in `tests/protocol/test_forks.py`.

**Cost.** After a rescue, the entries of copies and leavers take one more tentative sum.
