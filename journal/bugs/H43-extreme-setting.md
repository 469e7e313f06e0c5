# H43: an extreme setting stopped the peer at every start

**Found by.** A language model's independent check of the operator's tools.

**Symptom.** `relay_bytes_per_parameter = 1e308` raised OverflowError. `round_period_s = 1e-300` also stopped peers.

**Cause.** Products of unbounded settings overflowed.

**Fix.** A byte limit counts as at most 1e9 bytes a parameter, so such a peer starts again. The authority signs only a
`round_period_s` from 0.001 to 1e9 and a `staleness_limit_rounds` up to 1e9. Settings that are already signed are not
checked.

**Test.** `tests/cli/test_refused_operator_input.py`.

**Cost.** None.

A later check signed an integer of 309 digits, which no float holds, and which then stopped a peer at every start. Such a value is refused.
