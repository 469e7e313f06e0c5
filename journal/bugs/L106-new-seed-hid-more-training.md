# L106: beside a new seed, one step replaced a longer training

**Found by.** A language model's independent check of the trainer.

**Symptom.** Old phones took one step, and a replacement seed adopted it. Phones with 30 steps then returned, and lost them.

**Cause.** A group compared the training of a returning phone only if it held no weight at all (L52).

**Fix.** It does so while at least half of its weight is provisional. A light member withholds its difference, as for L51.

**Test.** `test_phones_with_a_new_seed_continue_from_the_model_with_more_training`.

**Cost.** None.
