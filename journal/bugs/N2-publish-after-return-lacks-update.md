# N2: a wait returned without its update just after weight had returned

**Found.** By a language model's independent check under load.

**Symptom.** The update was still in its owner's sum.

**Cause.** The step of a coarse publish followed the returning peers' large corrections.

**Fix.** Everything is rounded finely; see [W1](W1-wait-omits-light-update.md), which has the cost.

**Test.** `test_a_publish_with_the_corrections_of_returning_peers_has_the_update` in `tests/protocol/test_rounding.py`.
