# L105: an older phone replaced a copied, newer model

**Found by.** A language model's independent check of the trainer.

**Symptom.** Weightless phones copied a model at 30 from a phone that was then killed. A phone at 10 returned later, and all took its model.

**Cause.** The copy kept the training distance of the estimate that it had replaced.

**Fix.** A weightless peer takes the distance with the estimate, whether it copies that or fetches it as a member. A first version missed the latter, and the reproduction still failed.

**Test.** `test_a_copied_estimate_is_not_replaced_by_one_with_less_training`.

**Cost.** None.
