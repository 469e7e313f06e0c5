# W282: the rounding remainder of an ignored model counted as an update

**Found by.** The fault search, in 1 of 1,200 seeds. We first suspected the rounding of steps, but a finer grid left the error as it was.

**Symptom.** A peer joined with a model 60 times as large as the swarm's, and saved an update, just as the swarm made its first step. The estimate ended 1e-3 off.

**Cause.** The join's remainder is in the unsealed mass, and so enters the next update. It was dropped after a first step only if the peer had no update.

**Fix.** The author also keeps that remainder apart until its join is final, and subtracts it if the swarm has trained by then.

**Test.** `test_the_rounding_remainder_of_a_model_that_never_counts_does_not_count`.

**Cost.** 4 bytes a parameter while a rounded join is pending.
