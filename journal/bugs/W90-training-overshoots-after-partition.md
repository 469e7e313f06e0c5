# W90: training on both sides of a partition overshoots

**Found by.** A language model, in the control run for W80. Release 0.3 has it too.

**Symptom.** Four of six peers stop with their weight and restart behind a partition. Both sides train to 10. The healed swarm stays at 13.2 to 14.9.

**Cause.** Traced only in the simulator, where the swarm ends at 10.8, also without rebases or restarts. Two thirds of
the first two steps after the cut are not published on their side, whose trainers then train that distance again. The
excess equals that part, which counts after the heal as its receipts require. The larger excess on processes is not traced.

**Fix.** Open, with no test.
