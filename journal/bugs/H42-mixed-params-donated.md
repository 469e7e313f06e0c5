# H42: donation deleted served leaves

**Found by.** A language model's independent check of the clients.

**Symptom.** A tree from `get_mixed_params()` lost its excluded leaves in the next step.

**Cause.** Those leaves were the training tree's own arrays.

**Fix.** They are copied.

**Test.** `test_mixed_params_outlive_the_donation_of_local_leaves`.
