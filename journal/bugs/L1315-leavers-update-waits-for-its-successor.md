# L1315: a leaver's update is missing in one stripe while its successor is stopped (open)

**Found by.** The fault search, with seed 50007465. It fails at the same instant on 32ea0058. It was not run on real processes.

**Symptom.** `convergence: host1/disk1 lacks host4/disk3 update3`. Four peers are current on idle links, and have that update in only one of two stripes. That is unchanged after 300 rounds.

**Trace.** host4/disk3 saves the update, and is then copied. The copy adds it to a tentative sum of stripe 1, together with an entry that another copied directory has inherited. It then leaves, and hands its entries to host4/disk3, which loses power and stays stopped.
The update's receipt is not final. The oracle requires it since a running peer had that sum when the leave ended.

**Cause.** That of [W1291](W1291-retried-update-drops-out-while-its-author-sleeps.md), it appears: the other entry's original can publish it too, which makes the sum void, and only the successor can upload the rest again. We did not locate that second upload in the trace.
The update is not lost. If host4/disk3 is started after 28 rounds of the wait, the seed passes all checks.

**Not fixed.** No attempt was made.

**Test.** `tests/simulation/test_open_seeds.py`, expected to fail.
