# W8: a mass kill moved a converged swarm beyond its limit

**Found by.** The simulator's fault search, seed 902630 on release 0.3.

**Symptom.** The error was 1.05 to 2 times the limit of Stability. A scripted run reaches 5 times.

**Cause.** A heavy join shrank a tensor. A slow peer kept the remainder that it had rounded for the old magnitude until its next turn, up to
10 rounds later. If the heavy peers stopped first, that remainder entered the survivors' average.

**Fix.** A member checks its remainder after each publish. If the tensor has halved since the last upload, and the remainder exceeds a fine
step at the next publish too, it goes up without a turn.

That upload is up to two rounds after the publish that shrank the tensor. A mass kill between the two still finds the remainder.
A first version uploaded at once, which added an upload for fast peers too. It reshuffled seed 13 into [H63](H63-adoption-waits-for-departure.md), which stays open.

**Test.** `tests/protocol/test_stability.py`. Its slow peers had held 20 times the limit for 6 or 7 rounds after convergence.

**Cost.** One more upload of a stripe on a slow peer, when one of its tensors has halved.
