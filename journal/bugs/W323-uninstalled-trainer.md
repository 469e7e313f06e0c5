# W323: an uninstalled phone shortened a small swarm's steps for good

**Found by.** The design of the divisor listed it as a cost.

**Symptom.** Two phones of four were uninstalled without `leave`. Every later step of the other two counted half.

**Cause.** Absent trainers pad a cohort below `min_cohort_count`, and a join stays a trainer until it leaves.

**Fix.** A branch's header lists its latest 64 authors (`accounts/recent_authors.py`). The cohort is padded only up to the number of authors in its last 1,024 blocks of steps.

No peer can tell an uninstalled phone from a sleeping one, so some limit is needed. It counts blocks, since a fleet that sleeps for a month must not lose its protection against one early phone.
After 1,024 blocks, the trainers that are present have made at least 64 whole steps alone, and padding has nothing left to protect. A phone that returns counts again from its first announcement.

**Test.** `test_an_uninstalled_trainer_pads_the_cohort_only_for_a_while` in `tests/protocol/test_announcements.py`.

**Cost.** Up to 1.5 kB in a branch's header. The count starts again with each generation. Whether steps need a full batch still depends on the joins.
