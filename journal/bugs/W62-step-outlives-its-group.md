# W62: a step moved the estimate by many times its size after most of its group had stopped

**Found by.** A language model's independent check of the core under load.

**Symptom.** The only trainer of 12 peers saved a step of 1 with a scale of 12. Ten peers stopped, and the estimate moved by 6.

**Cause.** Pending mass counted as meant for the peer's joined weight at most.

**Fix.** At a start, and whenever the group loses weight, the scales in the unpublished receipts are compared with that weight. Below
45%, the pending mass is withheld. It is then divided among other groups, or enters when the weight returns.

**Test.** `tests/protocol/test_heavy_steps.py`.

**Cost.** Such a step is in doubt meanwhile. A smaller loss, such as an even split, still magnifies a step up to 2.2 times.
