# H24: `leave` does not fit a budget's reserve

**Found by.** A language model's independent check of the network.

**Symptom.** A dormant phone with 5M parameters sent its last 31 MB, and `leave` raised `PeerTimeoutError`. With a larger
budget, the other peers received 42 MB during the leave, or 8.4 bytes a parameter.

**Cause.** A leaver sends its remaining pending mass without rounding. The network reserve was 8 bytes a parameter, or half of
the limit, and also paid for the handover before dormancy.

**Fix.** A leave has its own reserve of 8.5 bytes a parameter, if the limit also pays for a burst and a handover.

**What remains.** Limits from 8 to about 12.5 bytes a parameter cannot pay for both. Refusing them would break programs that 0.3
accepts, and rounding the mass would break conservation. Such a peer leaves when it is opened without a budget.

**Failed attempt.** On the remainder of a phone after two masked updates, LZMA over byte planes left 6.3 bytes a parameter, so the smallest limit could not also pay for an update.
Sending float32 lost 1.3e-11 of the largest mass, where Conservation allows 1e-12.

**Test.** `test_the_reserve_pays_for_a_leave_with_a_large_model`. Its case of 12 bytes a parameter is expected to fail.

**Cost.** Of 200 MB at 5M parameters, 115 MB are released for training instead of 157.

**Later fix.** [Labelled shares](../labelled-shares.md) close the cases that were open in 0.4. The test covers 10, 12 and 18 bytes a parameter, but
not the minimum of 8. See `test_the_reserve_pays_for_a_leave_with_a_large_model` in `tests/peer/test_budget.py`.
