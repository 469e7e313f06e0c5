# W660: a step that a merge had discarded in one stripe was later published in another

**Found by** the simulator's step oracle, in seed 541198, with partitions before the first block.

**Cause.** One stripe published the step, and its branch then lost to one of another origin. The other stripe's origins were compatible, so its pending entry went on, and counted there alone.

**Fix.** The author drops an uploaded step in all stripes once merges have discarded it in every stripe that had published it. Its receipt is not exact, since an upload may be on its way.

**Limit.** If the other stripe has published it first, the step stayed in only that one. [One verdict for the whole model](W283-second-origin.md#one-verdict-for-the-whole-model) has since replaced those merges.

**Test.** `test_a_step_that_a_merge_has_discarded_in_its_only_stripe_is_not_published_in_another` in `tests/protocol/test_step_log.py`. It marks the step as discarded by hand.
