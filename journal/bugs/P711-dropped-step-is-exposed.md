# P711: in a small swarm, a dropped step was uploaded alone

**Found by.** An independent tester (a language model), on real processes.

**Symptom.** 12 trainers each save a step of 31,024 values in rounds of 3 s, and one has a link of 100 kbit/s. In three rounds of three, its step had a block of its own, which every peer sees, and counted in `exposed_uploads`.
On dbf65264, each block had all 12 steps, after about 2.6 rounds.

**Cause.** Under 32 members, a step without a budget waits for no full batch (P1). [Block drafts](../block-drafts.md) dropped a late member and collected it separately. A trainer that counted as slow had always been collected so.

**Fix.** A step that has others to hide it keeps them:

| The step | Now |
|---|---|
| Is late in a full batch, and its author is alive | The batch ends without a sum, and names that member. The owner repeats it at once as a *loan*: the others upload again, and train on without waiting for it. |
| Is that of a slow trainer | It gets lenders, as in a large swarm, and waits up to 8 rounds for them while enough others train. |
| Is saved before its author has the block of its last step | The round waits up to 2 rounds for its offer. |

A lent upload has no rows of the sparse remainder, so a step could be lent only if it had no earlier upload. It now may have had some for the same collector, which invites an author again only after those have failed.

A loan ended after K/2 rounds, since no lender learns that a batch has failed. A slower upload then overlapped the lenders' retries, and was refused. A heartbeat now names the running loans, which go on
(`test_a_loan_lasts_as_long_as_its_batch`).

**Rejected.** Waiting for the late member, as 0.5 did, held ten trainers for up to 85 rounds ([H541](H541-slow-member-holds-batch.md)). Dropping it until the next steps exposes or strands it in the last round.

**Test.** `tests/protocol/test_straggler_costs.py`. In the tester's script, each of three blocks has all 12 steps if the slow peer has received the first block before its second step: the first after 4.9 rounds, and the others after 2.4 and 2.2.

**Cost.** The first late batch is uploaded twice, and stops its trainers for about 2.5 rounds. A lent step is published only with the slow one, so a caller that waits for each publication, instead of reading `lent_update_index`,
made 0.75 steps a round in a simulated swarm of 10 fast and 2 slow links, where a trainer makes over 0.9. Two tests of H541 had required that all other steps be published without the late one, which exposes it. They now require that of all but its batch.

**What remains** is P1: a step is exposed if [its lenders withdraw](H1000-loan-has-no-deadline.md), if it is offered after the last others, or if its author is silent for a timeout and nobody trains again.
The unchanged script shows that once in three rounds. Its slow peer saves a second step while it needs 7 more rounds for the swarm's first block, before which no step of it can be judged, and the others then stop until it is published.
