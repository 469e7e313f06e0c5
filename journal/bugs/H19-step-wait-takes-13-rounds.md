# H19: a wait on a step took 13 to 17 rounds

**Found.** By a language model's independent check.

**Symptom.** With no fault, the wait exceeded its default timeout of 6 rounds.

**Cause.** An owner deferred a masked stripe whose steps were below its tensor's average, for up to 12 rounds. It counted as settled, so the trainer went on without it.

**Fix.** Deferral is removed. [W1](W1-wait-omits-light-update.md) has the cost.

**Test.** `test_a_stripe_with_small_steps_is_published_in_every_round` in `tests/protocol/test_publication.py`.
