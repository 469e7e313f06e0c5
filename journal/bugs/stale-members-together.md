# Stale members that returned together entered in one round

**Found by.** A language model's independent check of the core, as an unreproduced lead.

**Symptom.** Nine stale members moved the estimate of nine others by their whole difference in one round.

**Cause.** Each member applied the limit of an eighth to its own weight.

**Fix.** The configuration marks stale members, and each spreads its installments for their total weight.

**Test.** `test_stale_members_that_return_together_share_one_limit`.

**Cost.** Their mass takes up to eight rounds. A stale group that is too large to merge still enters by gossip.
