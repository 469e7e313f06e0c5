# W324: a join of an earlier generation scaled a trained swarm's plain updates

**Found by.** Three independent testers (language models), on real processes.

**Symptom.** After a generation, with a step and a plain update since:

- Three peers that joined together without `adopt` moved the model by 4%.
- A phone that had joined before the generation, and stopped before its first upload, returned. The update then counted twice.

**Cause.** A new peer saves its join before it learns of the generation. The weight of an earlier generation's join counts as soon as the map of joins has it, with no mass.
To undo that dilution, the peer later added its weight times the average update. That average was already diluted by the other newcomers, and for the returning phone nothing had been diluted at all.

**Fix.** The compensation is gone. A peer saves whether any other may have its join, before its first message to one. If none has at a switch, it joins again in the new generation,
where one entry brings its weight together with the adopted mass. Until then it does not mix with other outdated peers while a partner has switched. Any other join is a member of the earlier generation.

**Rejected.** Raising the version of a join that has spread. An account carries the greatest earlier weight that any owner has seen, so that weight could count twice.

**Test.** `tests/engine/test_generation_joins.py`.

**Cost.** One record and one sync at a peer's first contact. A newcomer that meets only peers that have yet to switch is a member of their generation, and divides the next one's updates as they do.

**A regression.** The fault search found this case, which the fix has added. A directory is copied before it has met any peer. The copy shares the join, and the original first meets the swarm in a later generation.
Its weight then divides that generation's plain updates twice. The original cannot know of the copy before it has the map of joins, and it might never get that from behind a partition.
Treating every restarted peer's join as shared would bring the dilution back for a first download that is interrupted, which is far more common. See `test_a_copy_of_an_unshared_join_adds_no_weight`.

**Narrowed.** The fault search also found the weight doubled when the copy had met nobody either, since the two rows of the join never merged. A merge now keeps the later generation,
so that case needs an account that has already carried the weight. See `test_a_copy_from_before_a_generation_does_not_double_the_weight_of_a_peer_that_had_met_nobody`.

**Fixed for downloads.** The original needs no map of its own. Each peer that serves it a piece of the generation says whether its map has the original's join in an earlier generation. If any does, the original does not join again.

**Still open.** The original gets the generation from a file, or only from peers that lack the copy's join, and an account has carried that weight. That is the failing case of the test.
The original's disk and all that it hears are then the same as if it had never been copied. Without a copy it must bring its weight, or its updates have no share of the divisor; and it cannot wait, since any connected set keeps averaging.
With a copy, that entry is the second count. The accounts have the carried weight only as one number, so no later owner can tell that it includes this join.

**Check.** A tester (a language model) found by reasoning that the original indeed cannot know, but that later owners cannot either is a limit of the format: if the carried weight listed its joins, an owner could subtract the second count, which has no mass (untried).
