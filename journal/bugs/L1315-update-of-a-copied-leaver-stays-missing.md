# L1315: an update of a copied leaver stays missing (open, cause unknown)

**Found by.** The fault search, with seed 50007465. It fails at the same instant on 32ea0058. It was not run on real processes.

**Symptom.** `convergence: host1/disk1 lacks host4/disk3 update3`. Four peers are current on idle links, and that is unchanged after 300 rounds.

**Trace.** host4/disk3 is a copy of a running directory. It saves the update and begins to leave, and is then copied itself. That second copy also begins to leave, and hands its entries to host4/disk3, which later loses power and stays stopped.
The oracle requires the update from the four others, so it takes it for final or for one of their own.

**Not known.** Whether the oracle is right, and whether the update counts once host4/disk3 returns. No fix was tried.

**Test.** `tests/simulation/test_open_seeds.py`, expected to fail.
