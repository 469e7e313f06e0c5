# W90: training on both sides of a partition overshoots

**Found by.** A language model, in the control run for W80. Release 0.3 has it too.

**Symptom.** Four of six peers stop with their weight and restart behind a partition. Both sides train to 10. The healed swarm stays at 13.2 to 14.9.

**Cause.** Not traced.

**Fix.** Open, with no test.
