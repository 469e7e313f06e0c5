# W217: the last steps of phones that suspended together counted 2.8 times their mean

**Found by.** A language model's independent checks of the clients and under load.

**Symptom.** Ten phones called `suspend` within one round. Their steps counted 1/10, 1/9, and so on up to 1.

**Cause.** A member announced a `step_weight` of 0 as soon as its handover began.

**Fix.** It keeps its weight for a round after its last step. If it finishes within that round, the members that have not stepped in the round before
count it for one more round.

**Test.** `test_last_steps_before_suspends_move_the_estimate_by_their_mean`, and the test after it.

**Cost.** None. A phone of release 0.3 still announces 0 at once.
