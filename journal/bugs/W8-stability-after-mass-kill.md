# W8: a mass kill moved a settled swarm beyond its limit

**Found by.** The simulator's fault search, seed 902630 on release 0.3.

**Symptom.** The error was 1.05 to 2 times the limit of Stability.

**Cause.** Not traced.

**Fix.** Open. The seed passes now, but any change reshuffles the seeds.

**Test.** None; it has not been reproduced on this version.

**Cost.** None.
