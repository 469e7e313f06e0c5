# L51: a stale seed of negligible weight replaced the phones' model

**Found by.** A language model's independent check of the fix for H10.

**Symptom.** A spare seed of weight 1e-6 returned with an old model. Weightless phones went from 1.0 to its 0.0.

**Cause.** Any positive weight was the whole mean.

**Fix.** A member that is stale, or has less training than the group that it joins, withholds its difference while the group holds under an eighth of the weight that its weightless members joined with. It enters once half of that is connected.

If such seeds have made each other current, their coordinator copies the estimate of a weightless joiner with more training, and restarts the group with that peer in it. A phone with provisional weight keeps it in so light a group. In pairs, a weightless peer takes no weight that has less training. If its search finds no other, it averages with that weight by provisional weight. New seeds without `adopt` had the same effect, and the same fix.

An earlier attempt assumed provisional weight at once beside light stale weight, and was undone. It failed with two stale seeds, and exposed swarms without any fault to provisional weight.

**Test.** `test_a_stale_seed_of_negligible_weight_does_not_replace_the_model_of_weightless_phones`. `test_new_seeds_of_negligible_weight_do_not_replace_the_model_of_weightless_phones`.

**Cost.** In pairs, such a phone is not current for 8 rounds.
