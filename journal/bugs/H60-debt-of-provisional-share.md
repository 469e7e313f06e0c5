# H60: an unanswered share left a debt that blocked `suspend`

**Found by.** A language model's independent check of the fix for H10.

**Symptom.** In pairs, a weightless phone whose partner was killed in an exchange owed 0.5, and could not suspend.

**Cause.** Both ends send the provisional part as real weight. Only held weight could pay a debt.

**Fix.** A partner with provisional weight takes over the debt, and raises its provisional weight if debts use up half of it.

**Test.** `test_an_unanswered_share_of_provisional_weight_delays_no_handover`.

**Cost.** None. `owed_weight` still shows the amount until the killed peer returns.
