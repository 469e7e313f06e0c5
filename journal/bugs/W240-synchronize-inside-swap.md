# W240: `synchronize()` inside a swap submitted another peer's update again

**Found by.** A language model's independent check of the clients.

**Symptom.** In JAX with a schedule-free optimizer, an update of 1 counted 1.895 times.

**Cause.** After the load, the trainer put back the swapped weights but not the optimizer's copy, which then got the load twice.

**Fix.** A copy in a pytree or dict follows that write too.

**Test.** `test_a_synchronization_inside_a_swap_moves_the_copy_once`.

**Cost.** None.
