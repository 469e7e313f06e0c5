# W227: in pairs, a wait returned while returning weight diluted its update

**Found by.** A language model's independent check of the core.

**Symptom.** A wait returned 60% of an update that had been published with provisional weight.

**Cause.** The returning weight mixes at once, and the mass for it enters over the next 16 or more rounds. Only groups waited for that.

**Fix.** A peer with provisional updates ends no wait while its weight has risen in the last 12 rounds, or its mass is entering.

**Test.** `test_a_wait_in_pairs_returns_no_estimate_that_the_returning_weight_has_diluted`.

**Cost.** During an outage, a new peer's weight delays waits by about 12 rounds too.
