# H135: one phone's partial liabilities stalled its successor

**Found by.** A language model's independent check of the fix for L11.

**Symptom.** After a phone had been killed, restarted and suspended many times, an idle successor blocked its event loop once a round.

**Cause.** Each such suspend leaves the phone's chain on a successor, which compared every pair of those chains in each round.

**Fix.** A chain that another one continues is no longer used as evidence. The cost is still the total length of the chains of 30 days.

**Test.** `test_the_search_for_forks_is_linear_in_the_liabilities_of_one_peer`.

**Cost.** None.
