# L51: a stale seed of negligible weight replaced the phones' model

**Found by.** A language model's independent check of the fix for H10.

**Symptom.** A spare seed of weight 1e-6 returned with an old model. Weightless phones went from 1.0 to its 0.0.

**Cause.** Any positive weight was the whole mean.

**Fix.** Fixed in groups, unless stale seeds first make each other current. A stale member withholds its difference while the group holds under an eighth of the weight that its weightless members joined with. It enters once half of that is connected.

An earlier attempt assumed provisional weight at once beside light stale weight, and was undone. It failed with two stale seeds, and exposed swarms without any fault to provisional weight.

**Test.** `test_a_stale_seed_of_negligible_weight_does_not_replace_the_model_of_weightless_phones`. Its cases for pairs, and for two seeds that start first, are expected to fail.
