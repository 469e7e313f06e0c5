# W309: 5,496 of 90,665 receipts kept a scale that was up to a million times too high

**Found by.** An independent tester (a language model), in a run of 20,000 trainers. Small swarms showed errors from 5% to 12 times.

**Symptom.** First steps that were final had the scales 821 to 1,224,139, where about 1 was true. All but one of their authors had downloaded a whole branch.

**Cause.** Such an author asked its source for the divisor. The source knew it only if it had itself applied that block, in the same run and, at that size, within the last 3 blocks.
Otherwise the receipt silently kept the scale that was expected at the save, which before the first block assumes a lone trainer.

**Fix.** A branch's header has, for each author, the divisor of the last block with its steps (`accounts/author_divisors.py`). An author's uploads since its last known block overlap, so that is the block which it has missed.
Where that does not hold, or the divisor is gone, the receipt has an estimate from the branch's last divisor, and `is_scale_exact` is false.

| Rejected | Why |
|---|---|
| Keeping more blocks at the source | A restart, or a whole branch of its own, still loses them. |
| A list of divisors by collection id | Each upload would need a sync, and a proxy's author does not know its collection. |
| A float for each author | It takes four times the bytes of an index into the divisors that are still in use. |

**Test.** `test_the_scale_is_exact_after_a_whole_branch_from_peers_that_lack_the_block` in `tests/protocol/test_step_log.py`, and `tests/accounts/test_author_divisors.py`. The run of 20,000 was not repeated.

**Cost.** In each stripe's header, 2 bytes an author beside the 24 of its manifest, and up to 64 kB of divisors. A block of 20,000 authors takes 0.4 ms more.
