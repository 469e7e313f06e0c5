# H65: fast trainers time out while a batch waits for slow ones

**Found by.** A language model's independent check of the fix for P1.

**Symptom.** With 8 trainers of which one is slow, the small Gemline task reached 1.24 times the perplexity of FedAvg, with
42 mix timeouts. Release 0.3 reached 1.035. With 16 peers in one group it was 1.053 against 1.034. Each is one run.

**Cause.** A batch waits up to 30 rounds for the eighth member, and a trainer acts as if cut off after 5.

**Fix.** Open; none was tried. The fix for P1 stays, because without it those steps go up exposed.

**Test.** An expected failure in `tests/protocol/test_exposure.py`.

**Cost.** None.
