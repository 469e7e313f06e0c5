# H511: queries waited too long for peers without a budget (fixed)

**Found by.** An independent tester (a language model), on real processes. Both came from the fix of [H460](H460-tools-spend-budgets.md).

| Symptom | Cause | Fix |
|---|---|---|
| `export` and `peers` timed out through a seed with current phones, while its only client without a budget downloaded a generation. | The seed always relayed to that client, and the tool asked the phones only if a seed had reported a budget. | After half of the timeout, it asks them whenever any peer was not ready. |
| After three hosts had gone silent, `peers --timeout-s 15` took 34 s instead of 1.5. | The seed names the hosts of the last 64 rounds, and the tool waited 10 s for each. | It asks no silent host twice, and no further one after half of the timeout. |

**Limit.** Until the seed has forgotten them, silent hosts still delay a query by up to half of its timeout, plus 10 s.

**Test.** `tests/peer/test_remote_fallback.py`.

**Cost.** Phones may serve a query although a later named host would have answered.
