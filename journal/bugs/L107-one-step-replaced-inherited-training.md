# L107: one published step replaced a long provisional training

**Found by.** A language model's independent check of the fix for L51, which caused it.

**Symptom.** Phones trained 30 steps with provisional weight, and suspended to a light seed. A phone with one published step returned, and all took its model.

**Cause.** The comparison with a light seed counted only published training.

**Fix.** Provisional training that the returning phone lacks counts against it, in groups and in pairs.

**Test.** `test_a_light_seed_keeps_inherited_training_when_a_phone_with_one_published_update_returns`. In pairs it needs the seed to have become stale first.

**Cost.** None.
