# P822: the sums of a lost batch and of its retry could be subtracted

**Found by.** The [search for small sums](../small-sums.md), in the simulator.

**Cause.** Batches are runs of authors in an order that seldom changes. After a lost collection, the retries formed the same batches, but shifted by the authors that had stopped. The same aggregators and parents then saw sums that differed by one or two updates.

**Fix.** An author that offers an uploaded update again draws a random position for it.

**Test.** `test_the_retries_after_a_lost_collection_enter_other_batches` in `tests/protocol/test_subtraction.py`.

**Cost.** A retry needs a new connection to its aggregator.
