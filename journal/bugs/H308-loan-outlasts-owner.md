# H308: a lent step blocked later waits for 17 rounds after its owner was killed

**Found by.** An independent tester (a language model), on real processes.

**Symptom.** A fast trainer had lent a step to a batch of slow ones, and the owner was killed. The wait for a later step, which was already final, took 17 rounds.

**Cause.** A lender does not learn that its batch has failed, and withheld the step for K / 2 rounds. A wait covers all earlier updates too.

**Fix.** A loan also ends when the stripe has another owner. A second upload is safe, since its labels overlap the first's.
While the batch is alive, a wait for a later step still includes the lent one, so that `mixed_after` covers all earlier updates.

**Test.** `test_a_loan_ends_with_the_owner_of_its_batch` in `tests/engine/test_loans.py`.
