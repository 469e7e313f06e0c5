# W237: DoG's first step was as long as all of the swarm's training

**Found by.** A language model's independent check of the clients.

**Symptom.** With `optax.contrib.dog`, one step took the estimate from 0.5 to 1.0.

**Cause.** Its step size is the distance from `init_params`, which stayed at the untrained model.

**Fix.** `init_params` and Prodigy's `params0` are copies of the weights.

**Test.** `test_the_first_step_of_dog_is_not_as_long_as_the_swarms_training`.

**Cost.** None.
