# H992: a second outdated snapshot makes its running original take a new id (open)

**Found by.** A tester (a language model) that checked the fix of [H941](H941-outdated-snapshot-replaces-id-of-original.md), on real processes.

**Symptom.** Three outdated snapshots started beside their original, about 10 rounds apart. In 2 of 9 runs the original took a new id at the second, and in none at the first. The estimates were right.

**Cause.** `Engine.record_id_conflict` keeps the time of the first conflict for K + 4 rounds, and does not check that the conflict has continued. Two short ones count as one that lasts.

**Fix.** None was tried. A pause of 4 rounds could end a conflict, if two running snapshots always report theirs more often.

**Test.** `test_two_short_conflicts_do_not_make_a_peer_take_a_new_id` in `tests/protocol/test_forks.py` is expected to fail.
