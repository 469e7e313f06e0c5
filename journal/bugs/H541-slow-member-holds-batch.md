# H541: one author on a slow link held all others

**Found by.** An independent tester (a language model), on real processes. Ten trainers waited 26 rounds for one on 128 kbit/s, and up to 85 at 64 kbit/s.

**Cause.** A batch had no deadline for a member that answered pings, and the authors of an open collection could join no other. Nor did holders have a rule for each other.

**Fix.** Every level [drops a callee that is late beside the others](../block-drafts.md). The ten now wait 3.3 rounds at 64 kbit/s. Slow collections no longer count against the limit on fast ones.

**Test.** `test_a_member_on_a_slow_link_holds_no_trainer_and_only_the_steps_that_hide_it` and `test_steps_go_on_without_a_silent_callee_at_any_level` in `tests/protocol/test_block_drafts.py`.

**Cost.** The dropped step needs another block, and [others to hide it](P711-dropped-step-is-exposed.md). A plain update still holds the one batch that hides it.
