# P822: the sums of a lost batch and of its retry could be subtracted (partly open)

**Found by.** The [search for small sums](../small-sums.md), in the simulator.

**Cause.** Batches are runs of authors in an order that seldom changes. After a lost collection, the retries formed the same batches, but shifted by the authors that had stopped. The same aggregators and parents then saw sums that differed by one or two updates.

**Fix.** An author that offers an uploaded update again draws a random position for it. An owner does not retry lost plain updates among themselves if 9 new ones wait for the next block.

**What remains.** Both cases need a lost sum, and an author of it that then stops. Every retry counts in `repeated_uploads`.

- **A holder has the whole sum when its owner stops.** The retry lacks the owner's update, so the next block differs from that sum by it. All other authors are in that sum, and trainers wait for its publication, so no new update can hide the difference.
  To the authors, this is the same as a collection that no peer has summed. Publishing their updates is therefore a leak in one execution, and required by Progress in the other.
- **After a single burst of plain updates, an owner gets a late sum, or a part of one, and then its retry.** The rest of the burst is already summed, so nothing can hide the retry.

**Failed attempt.** For the second case, a draft of 30 or more withheld one batch until its other collections had ended, and added it to the first retry, whose batches were twice as large.

| Simulated | Without | With |
|---|---|---|
| Rounds until 64 peers with 5M parameters have published, three seeds | 1.65, 1.9, 1.8 | 2.2, 2.15, 2.65 |
| 12 bursts of 100 peers with pauses: subtractions | 2 | 0 |
| The same: exposed uploads | 23 | 30 |

It slowed every burst by 30%, and exposed no fewer updates: most are of paused authors that return after the reserve is spent. It was dropped.

**Test.** `test_the_retries_after_a_lost_collection_enter_other_batches` and `test_an_owner_cannot_subtract_the_retry_of_a_lost_sum` in `tests/protocol/test_subtraction.py`.

**Cost.** A retry needs a new connection to its aggregator. Under steady load, a lost plain update is published a block later.

**Check.** A tester (a language model) found by reasoning that the authors indeed cannot tell the two executions apart, but that the first case has an untried fix: if the owner adds a secret mask to its upload and removes it from the total, a holder's lost sum reveals nothing.
