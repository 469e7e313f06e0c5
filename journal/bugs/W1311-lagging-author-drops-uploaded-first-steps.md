# W1311: an author that lags drops its uploaded first steps, and they stay in some stripes (open)

**Found by.** The fault search, with seed 50004474. It fails at the same instant on 32ea0058. It was not run on real processes.

**Symptom.** `step stripes: host0/disk0 step3 counts only in the stripes [1]`. Four steps have the scale 0, which is not exact. Two of them count in both stripes, and two in only one.

**Cause.** The author has a slow link, and saves and uploads its steps before it has any branch. Stripe 0 publishes two of them at height 4, and stripe 1 all four at height 3.
The author then finishes downloading both branches at height 2, whose origins differ from its own model. `has_lost_origin` sees no stripe that counts the steps, and drops them, so stripe 0 never gets the last two.
It is the rest of [W442](W442-first-step-in-some-stripes.md): that rule reads a replica that has not caught up.

**Not fixed.** No attempt was made. The author could decide only after every stripe has caught up with a round that follows its last upload.

**Test.** `tests/simulation/test_open_seeds.py`, expected to fail.
