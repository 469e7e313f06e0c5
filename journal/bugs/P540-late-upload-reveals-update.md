# P540: the late upload of a dropped member revealed its update

**Found by.** Reasoning, during the design of [block drafts](../block-drafts.md), which drop live members. It was not shown on real processes.

**Cause.** An aggregator repeated a batch without a member that had failed or was silent. If that member's upload, or its first chunks, still arrived, the first attempt's masks cancelled too. The two sums differed by that update.

**Fix.** The last member adds a mask of its own, whose seed the aggregator requests only once all uploads have arrived. From then on the batch is never repeated.

**Test.** `test_the_late_upload_of_a_dropped_member_does_not_reveal_its_step` in `tests/protocol/test_block_drafts.py`.

**Cost.** A round trip for each batch, and 32 bytes. Batches of metrics are unchanged.
