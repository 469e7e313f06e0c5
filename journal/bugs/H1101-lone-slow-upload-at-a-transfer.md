# H1101: a lone slow upload stopped all trainers at the end of an owner's term

**Found by.** A developer (a language model), on real processes, in the runs for [H1000](H1000-loan-has-no-deadline.md) that had no loan.

**Symptom.** A peer on a link of 30 kbit/s saved a step over a round before ten fast ones, and was collected alone. After 16 rounds, no fast step was published for 10 to over 23 rounds.

**Cause.** An owner whose term has ended starts no round until its collections have, unless one of them is slow. A peer that has not measured its link is not slow, and a lone member is never late.

**Fix.** The owner also goes on after 3 rounds if a collection has fewer authors than a batch, and than are waiting. The same case then made 36.8 steps in 40 rounds, and none was pending for over a round.

**Test.** `test_a_lone_slow_upload_stops_no_trainer_at_the_end_of_a_term` in `tests/protocol/test_straggler_costs.py`.

**Cost.** The term lasts until that upload ends, as it does for a slow author.
