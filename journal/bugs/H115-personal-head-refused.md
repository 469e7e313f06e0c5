# H115: another model's schedule-free optimizer stopped a JAX trainer

**Found by.** A language model's independent check of the fix for W20.

**Symptom.** A personal head outside the tree had a bias of the same width as a shared one, and `step()` raised.

**Cause.** One equal shape attributed an optimizer's state to the model.

**Fix.** A matrix, or the largest leaf of either, must have its shape in the other. The second condition alone missed an optimizer of a shared body and a larger personal head. JAX arrays have no identity across steps, so a head whose kernel has a shared shape is still refused, with an error that names the remedy.

**Test.** `test_the_schedule_free_state_of_a_personal_head_is_accepted`.

**Cost.** None.
