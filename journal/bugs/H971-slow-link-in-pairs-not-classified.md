# H971: in pairs, the slowest transfers were never timed (fixed)

**Found by.** `test_a_peer_whose_link_alone_is_slow_leaves_the_exchanges`, which failed with some random streams.

**Symptom.** A peer with a slow link stayed in the exchanges through several epochs, and delayed them. No result was wrong.

**Cause.** A transfer is cancelled when its epoch ends, and only answered ones were timed. In one run, six halves were cancelled after 19 to 22 s, while the recorded median stayed just under the limit of 5 s.

**Fix.** A cancelled transfer counts with the time that it has taken so far, if that is over the limit. That time is a lower bound, and the rate an upper one.

**Test.** `test_a_link_is_slow_if_its_transfers_outlast_their_epochs` in `tests/pairs/test_swarms.py`. With 72 seeds, the first test's link was classified in 69 before, and in 71 afterwards.
In the last, the epoch ends after 3 s, before any transfer can be long, and the link is classified in the next. This was not run on real processes.

**Cost.** None measured.
