# P821: a receiver's own update counted among the 8

**Found by.** An independent tester (a language model), on real processes: an owner's log had a sum of 7 other authors.

**Cause.** Every rule called a batch of 8 full, but each of its authors can subtract its own update. That happened when a round started with the eighth offer, when slow authors were filled up to just 8, and when a batch of 10 lost two members.

**Fix.** If more than 8 updates are on offer, every split leaves 9 on each side (`plan.choose_min_count`). Just 8 wait for up to 3 rounds for a ninth author that has kept pace so far.
With several batches, one that shrinks below 9 is dropped before it is unmasked (`Collection.min_update_count`).

**Why the rest has no fix.** Suppose that just 8 authors have updates. A block with them shows each author the sum of the other 7, whatever masks were used. An owner cannot tell a ninth author that offers later from one that never does,
so any wait must end, or 8 authors would never publish. `min_aggregation_count=9` chooses the latter. Each such upload counts in `minimal_batch_uploads`.

A known ninth author can also miss a block of 8, which is counted in the same way: it is slower than the others, who are promised their full speed ([H960](H960-ninth-trainer-sets-pace.md)), or its step is very late and would shorten the block (H480).

**Failed attempt.** We also dropped a collection's only batch if it had shrunk to 8 while many others trained. With 100 simulated trainers of which one goes silent in each round, that made 0.89 steps a round instead of 0.92
(four seeds each), and in three seeds the median latency rose from 0.5 rounds to between 0.75 and 1.05. Such a batch goes on, and is counted.

On real processes under `hold`, 9 peers of which one updates 1.5 rounds late logged sums of 7 before the fix, and only sums of 8 after it.

**Test.** `test_an_aggregator_does_not_count_its_own_step_while_enough_others_train` in `tests/protocol/test_exposure.py`; the tests of eight updates and of a batch whose members stop in `tests/protocol/test_subtraction.py`.

**Cost.** When the ninth of nine trainers falls behind, the others wait once, for up to 3 rounds. A batch of 10 tolerates one failed member instead of two.

**Check.** A tester (a language model) found by reasoning that the argument holds if just 8 authors have updates.

**Expected failure.** `test_no_author_sees_a_sum_of_seven_others` in `tests/protocol/test_known_issues.py`.
