# W63: a deferred stripe was trained twice

**Found.** By a language model's independent check.

**Symptom.** The errors of alternate stripes grew by 1.4 in every second round.

**Cause.** An owner deferred a masked stripe whose steps were below its tensor's average, for up to 12 rounds. It counted as settled, so the trainer went on without it.

**Fix.** Deferral is removed. [W1](W1-wait-omits-light-update.md) has the cost.

**Test.** `test_a_stripe_with_small_steps_is_published_in_every_round` in `tests/protocol/test_publication.py`.
