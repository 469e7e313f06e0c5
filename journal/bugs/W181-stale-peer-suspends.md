# W181: a stale peer that suspends enters in one round

**Found by.** A language model's independent check under load.

**Symptom.** A peer with half of the weight returned after 50 rounds, and suspended a round later. The others' estimate went 1, 0.94, 0.5. The last value is the target.

**Cause.** A handover uploaded all remaining installments at once.

**Fix.** The installments go on during a handover, until 8 rounds before its timeout.

**Open in 0.4.** With a short timeout, such as the default of `suspend`, the rest enters at once. No fix is possible that lets the call succeed:
a finished `suspend` promises that the others reach the average without that peer, so only they could pace its difference. But the difference
is one sum with its updates, which `suspend` promises to have published. A timeout instead would leave the weight on a phone that is about to stop.

**Test.** `test_a_stale_peer_in_a_handover_enters_at_the_limited_rate`. The timeout of 3 rounds is expected to fail.

**Cost.** The handover of a heavy, stale peer takes up to 8 more rounds if its timeout allows that.

**Later fix.** [Labelled shares](../labelled-shares.md) close the cases that were open in 0.4. See
`test_a_stale_peer_in_a_handover_pulls_nothing_back` in `tests/protocol/test_staleness.py`.
