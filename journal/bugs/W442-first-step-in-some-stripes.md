# W442: an uploaded first step stayed in some stripes, if a join had moved the others

**Found by** the simulator's step oracle, in 3 of 354 seeds. The step's receipt had an exact scale above 0.

**Cause.** A peer uploaded a step in an untrained swarm, and missed the first blocks. Meanwhile a newcomer with another model moved the average by over 2% in some stripes, or before only some had their first branch.
Each stripe compared its branch's origin with the peer's old model, and those that differed dropped the step, although the others published it.

**Fix.** A stripe that had no block when a committed step was saved drops it for its origin only if no stripe counts it or can still publish it. If one counts it, all publish it.

**Wrong guess.** Dropping it in all stripes at the first mismatch is not enough, since an upload may already count in another.

**Cost.** Such a step is added in stripes whose origin differs from its own model. Later steps of its author wait in those stripes until another has decided.

**Test.** `tests/protocol/test_first_step_origins.py`.
