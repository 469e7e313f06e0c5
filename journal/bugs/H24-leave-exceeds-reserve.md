# H24: `leave` does not fit a budget's reserve (open)

**Found by.** A language model's independent check of the network.

**Symptom.** A dormant phone with 5M parameters sent its last 31 MB, and `leave` raised `PeerTimeoutError`. With a larger
budget, the other peers received 42 MB during the leave, or 8.4 bytes a parameter.

**Cause.** A leaver sends its remaining pending mass without rounding. The network reserve is 8 bytes a parameter, or half of
the limit, and also pays for the handover before dormancy.

**Fix.** None was built. A reserve that fits would exceed the smallest budget that 0.3 accepts, and would cost training in
every night for a rare call. Rounding the mass would break conservation.

**Test.** `test_the_reserve_pays_for_a_leave_with_a_large_model`, expected to fail.

**Cost.** None.
