# W181: a stale peer that suspends enters in one round (open)

**Found by.** A language model's independent check under load.

**Symptom.** A peer with half of the weight returned after 50 rounds, and suspended a round later. The others' estimate went 1, 0.94, 0.5. The last value is the target.

**Cause.** A handover uploads all remaining installments at once.

**Fix.** Not attempted. Installments take up to 8 rounds, and a handover must finish in 6. A successor would have to upload them, and would then read the peer's pending updates.

**Test.** `test_a_stale_peer_that_suspends_enters_at_the_limited_rate`, expected to fail.

**Cost.** None.
