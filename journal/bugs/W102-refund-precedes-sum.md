# W102: a recovered update can count negatively while its owner returns

**Found by.** The tests of the fix for [L1](L1-lost-owner.md), which caused it, and a language model's independent check.

**Symptom.** In 7 of 64 random runs on real processes, an update counted down to -0.95 times, for up to 18 rounds of a partition.
It was exact afterwards. After a switch to pairs, it counts -0.75 times on its own peer.

**Cause.** The refund of a compensation and the owner's sum cancel, but enter on different peers and at different times.

**Fix.** A member compensates the part that the owner will send it ([W100](W100-compensation-absent.md)). The refund waits for that part, and
both enter in one step (`transfer/compensation_refunds.py`). A longer delay before the compensation had only made the bug rarer.
The owner divides an unread share in the same parts ([L102](L102-return-erases-unread-upload.md)).
A masked upload that it had never summed still cancels only after it has mixed, like any delayed share ([W5](W5-negative-updates.md)).
In 18 simulated returns, it counted 0.3 to 2.1 times for up to 4 rounds. Refunding without a delay reduced that, but made one coefficient negative.
One case of `test_uploads_that_the_owner_never_read_do_not_count_twice_during_its_return` is expected to fail.

**Test.** `test_a_recovered_update_never_counts_negatively_when_its_owner_returns`, `test_new_settings_during_the_delay_lose_no_update`,
and `test_each_update_counts_once_throughout_the_return_of_its_owner`.

**Cost.** What a recovered owner's parts add, such as its own update, enters one round later.

**Later fix.** [Labelled shares](../labelled-shares.md) close the cases that were open in 0.4. See L102 for the loss that remains. See
`test_uploads_that_the_owner_never_read_count_once_during_its_return` in `tests/protocol/test_owner_return.py`.
