# L66: light seeds cancelled the training that they had inherited

**Found by.** A language model's independent check of the fix for L50.

**Symptom.** Trainers' peers suspended to new seeds of weight 0.01. After `departure_timeout_s`, the old weight returned and the model fell from 10 to 1.07. With a small `group_size`, the seeds instead released the mass at once, and the model rose to 1,210. So it did in pairs, once the seeds had seen over 32 peers, or if they ran 0.3.

**Cause.** The seeds held all of their own weight, which counted as a majority, and as all that a group with possible partners needs.

**Fix.** The majority is that of the members and of the peers that have handed over. Inherited mass that outweighs its group becomes a heavy share. In pairs it waits until the recent partners hold its weight; that case has no test. A suspend needs a successor with the feature `PROVISIONAL_HANDOVER`, which a `leave` does not check.

**Test.** `test_light_new_seeds_keep_the_training_that_they_inherit_beyond_the_departure_timeout`, `test_a_group_that_may_have_partners_does_not_release_inherited_mass_onto_part_of_its_weight`.

**Cost.** The returning weight's own training does not cancel such a heavy share. In pairs, mass for more weight than K rounds of partners hold waits for good.
