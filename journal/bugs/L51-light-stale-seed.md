# L51: a stale seed of negligible weight replaced the phones' model

**Found by.** A language model's independent check of the fix for H10.

**Symptom.** A spare seed of weight 1e-6 returned with an old model. Weightless phones went from 1.0 to its 0.0.

**Cause.** Any positive weight was the whole mean.

**Fix.** In groups, a peer assumes provisional weight at once if all held weight is stale, and under an eighth of its joined weight. Pairs are unchanged.

**Test.** `test_a_stale_seed_of_negligible_weight_does_not_replace_the_model_of_weightless_phones`.

**Cost.** That of provisional weight.
