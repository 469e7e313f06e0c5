# P543: with block drafts, a late plain update went up alone

**Found by.** A run of 2,000 real peers, and an independent tester (a language model) on real processes. [Block drafts](../block-drafts.md) caused all these cases, and no release has them.

| Symptom | Cause | Fix |
|---|---|---|
| 14 blocks in place of 8, and 13 exposed uploads | The draft closed once it had as many offers as the owner knew members. Its map of joins still lacked about 70. | That shortens the pause only if the counts are equal and the map has the account's weight. A draft stays open while its collections run. |
| A slow author that offered 0.2 rounds after a burst had a block of its own. | The batch that was left pending to hide late offers went with the fast ones. | It hides slow ones too, and their collection shares the block if it ends soon enough. |
| A member on 100 kbit/s was dropped after 1.5 rounds, and then went up alone. | The rule for a full batch protected only the members that stayed. | A full batch of plain updates waits for a member that has been heard. The other batches go on without it. |
| A burst of 11 steps was split into blocks of 8 and 3. | The round started once it had as many offers as the last block. | That applies only in steady training with full batches. |
| A pause of 0.6 rounds left the last step of one trainer in 40 without a batch. | Its straggler timeout was 0.2 rounds. | Up to 8 batches, it is 0.8 rounds. |

Late steps have their own entries: [H544](H544-dropped-last-steps.md) and [P711](P711-dropped-step-is-exposed.md).

**Test.** In `tests/protocol/test_block_drafts.py`: `test_late_offers_share_the_block_although_the_owner_lacks_their_joins`, `test_an_author_that_counts_as_slow_but_is_in_time_shares_the_block_of_a_burst`
and `test_a_plain_update_on_a_slow_link_holds_only_the_batch_that_hides_it`.

**Cost.** In a swarm with one batch, all plain updates wait for the slowest link, as they do once it is classified.
