# W345: in pairs, a heal magnified final updates five times

**Found by.** An independent tester (a language model), on real peers.

**Symptom.** An owner was cut off while an epoch mixed six joins. After the heal, the updates of those peers counted 5.2 times until they returned.

**Cause.** The owner had settled parts of the joins, which voided the tentative sum with their retries. The default mixing then [keeps their weight](W281-join-voided-with-an-update.md)
in the divisor of the updates, but a share in pairs dropped the two fields that do so. Any part of a join was also taken for all of it.

**Fix.** Halves and proxies carry those fields with the doubts, and the divisor gets the weight of each missing part.

**Test.** `test_in_pairs_the_updates_keep_their_divisor_when_parts_of_the_joins_void_their_retries` in `tests/protocol/test_tentative_joins.py`.

**Cost.** Each half names the authors in its epoch whose joins are not final. A log of format 3 in which a handover's tree named a join that counted in part replays with that join still open.
