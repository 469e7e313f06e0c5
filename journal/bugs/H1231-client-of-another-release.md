# H1231: a `Client` failed if either it or its peer was of release 0.5

**Found by.** An independent tester (a language model), on real processes. No release has it.

**Symptom.** With a `Client` of 0.5 and an upgraded peer, `submit_update` saved the update and then raised `TypeError`, as did `get_receipt` and every trainer.
With an upgraded `Client` and a peer of 0.5, `wait_for_estimate(mixed_after=)` and `Trainer.suspend` raised `InvalidInputError`.

**Cause.** `Receipt` has gained `is_scale_exact`, and 0.5 refuses a receipt with an unknown field, in a response and in the header `Pushsum-Receipt`. It also refuses the step weight 0, with which a trainer now withdraws its announcement.

**Fix.** A `Client` sends `Pushsum-Client: 2`, and one that sends 1 gets receipts without that field. `Pushsum-Receipt` omits it too, since the peer does not read it. A `Client` ignores the refusal of a withdrawal, so the announcement expires as in 0.5.
The same calls and a trainer now work in both directions. From a peer of 0.5, `is_scale_exact` is always True.

**Tests.** The two with `release_0_5` in their names in `tests/peer/test_local_api.py`.
