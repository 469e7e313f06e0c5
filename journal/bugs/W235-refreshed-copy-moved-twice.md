# W235: state that an optimizer refreshes got a load twice

**Found by.** A language model's independent check of the clients.

**Symptom.** With Optax's SAM and zero gradients, a session submitted all of the swarm's training again. Release 0.3 does not have it.

**Cause.** The moves of state under an unknown key wait until a step writes it. A step that copies the weights into it has already included them.

**Fix.** SAM's `cache` is a known copy. Other state gets its deferred moves only if it is nearer to its old values than to those plus the moves.

**Test.** `test_unknown_state_that_a_step_refreshes_gets_a_load_once`.

**Cost.** Master weights under an unknown key miss their first move if training goes over half of the same way first.
