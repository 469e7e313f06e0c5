# W82: a new trainer makes provisional peers cancel their training

**Found by.** A language model's independent check of the fix for W80.

**Symptom.** Phones and a new peer trained to 10 while their seed was down. At its return, all fell to 5.55.

**Cause.** The new peer has no provisional mass, so its steps raise the distance that the others take for training of the absent weight.

**Fix.** A peer that holds its own weight takes one unit of provisional weight while its group or partner lacks weight. Its estimate is then marked as provisional, so its steps raise no distance.

**Test.** `test_a_new_trainer_cancels_no_training_of_its_own_group`.

**Cost.** One more float64 model on that peer while it lasts. Steps in another group, which has no provisional weight, still raise the distance.
