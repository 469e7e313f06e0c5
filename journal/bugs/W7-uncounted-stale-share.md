# W7: a stale share was credited with no sign in the status

**Found by.** The fault search.

**Symptom.** A share over K rounds old entered whole, and `stale_shares_limited` stayed 0.

**Cause.** A wall clock had been [set back](N3-clock-set-back.md). Reading found three more paths without the count: a share of weight, a publish that could be installed, and a refund on a peer without weight or in pairs.

**Fix.** All are counted, and the mass of a stale share of weight goes up in installments.

**Test.** `tests/protocol/test_stale_mass.py`, for the clock and the share of weight.

**Cost.** None.
