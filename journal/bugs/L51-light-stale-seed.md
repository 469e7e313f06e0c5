# L51: a stale seed of negligible weight replaced the phones' model

**Found by.** A language model's independent check of the fix for H10.

**Symptom.** A spare seed of weight 1e-6 returned with an old model. Weightless phones went from 1.0 to its 0.0.

**Cause.** Any positive weight was the whole mean.

**Fix.** Open. An attempt assumed provisional weight at once beside light stale weight, and was undone. It failed with two stale seeds, and exposed swarms without any fault to the open bugs of provisional weight.

**Test.** `test_a_stale_seed_of_negligible_weight_does_not_replace_the_model_of_weightless_phones`, expected to fail.
