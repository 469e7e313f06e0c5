# H6: a peer two generations behind was stuck if the newest model was lost

**Found by.** An earlier review by a language model.

**Symptom.** It waited for a model that nobody had, and could not mix with the swarm in the generation between.

**Cause.** Peers kept and downloaded only the newest generation's document.

**Fix.** Peers keep and spread the last four. When a download has stalled and a partner is in an earlier signed
generation, the peer downloads that one, and then waits for the newest again.

**Test.** `tests/peer/test_lost_generation.py`.

**Cost.** Three more documents on disk and at a join. The pieces of the stalled download are dropped. Peers of release
0.3 keep only the newest document.
