# W295: a restarted author was current without an update that a wait had returned

**Found by.** A language model's independent check, on real processes in pairs.

**Symptom.** A tentative sum was voided while its author was off. For 20 rounds after its restart, that peer was current without the update.

**Cause.** It knew only in memory which of its entries had counted.

**Fix.** It saves that, in the batch of the block.

**Test.** `test_an_author_whose_update_has_dropped_out_is_not_current_until_that_is_back` in `tests/protocol/test_stopped_owner.py`.
