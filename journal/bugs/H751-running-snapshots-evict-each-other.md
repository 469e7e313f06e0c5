# H751: two running snapshots of one directory replace each other's connections (open)

**Found by.** `test_two_copies_that_reach_the_same_height_both_keep_their_updates`, which began to fail after an unrelated change.

**Symptom.** Two snapshots keep one peer id while neither sees that id further ahead. Each neighbor keeps only the newer connection, and the other copy dials again at once: four peers made about 98 dials a round in each of 16 simulated runs.
All estimates are right, but a copy is not current while it has no connection.

**Cause.** `Connections.register` takes another incarnation of a peer id for a restart.

**Why the test passed.** It needed both copies to be current at three successive round ends, which depends on the phase of their dials. With other random seeds it failed in 3 of 20 runs, and in 4 of 20 before the collections changed.
It now checks all four estimates while both copies run, and convergence with either one.

**Not fixed.** A pause between dials would only slow the replacements. One copy must take a new id, for which a neighbor that sees an earlier incarnation return needs a message to tell it.

**Test.** `test_two_copies_that_run_side_by_side_keep_their_connections`, which is expected to fail.
