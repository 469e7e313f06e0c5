# L421: the unsent rows of final steps were lost, with `step_rows=sparse` (partly fixed)

**Found by.** Independent testers (language models). The changes of settings showed on real processes. The hang was a lead from the code, and the other forms were documented limits.

| Symptom | Cause | Fix |
|---|---|---|
| Switching to `all` erased 90% of a final step. | A projection without row counts has no divisor, so the remainder was scaled by 0 and then cleared as sent. | Only sparse uploads and blocks touch the remainder. A step that cannot be sparse takes it along, in the record that saves the step. |
| In pairs, or with `compress_steps=False`, it was never sent. | Only compressed uploads had it. | The same. |
| `leave` lost it. | Nothing sent it. | A leaver saves a step of zeros, and waits for that. |
| An author that learned of its step from a whole branch lost it, and that step's unsent rows. | A branch did not show which rows the block had. | The author saves the projection of each sparse upload. A branch has a digest of the projection of each author's last block. |
| A lent step lost rows: 13% of the progress in the test. | Its block added them to the remainder, and the block of an earlier upload then cleared them as sent. | They wait beside the remainder until those uploads have ended. |
| An absent author lost it, and both steps' unsent rows, if a whole branch had a lent step and a later one. | The branch identified only the last of the two blocks. | A branch with sparse blocks also identifies each author's previous block. |
| A step of zeros was never published. | Its grid was fixed when it was saved, before the previous block had left a remainder. It then refused every projection as too fine. | The grid follows the remainder at each offer. |

A leaver saves that step only once it is current, so that rows from long ago are dropped as stale first.
A remainder is one phone's typing, so no neighbor gets it. It travels only as part of a step, and waits for a full batch whenever a step would.

**Wrong guess: a step of zeros can carry the remainder with its own divisor.** If the other trainers have stopped, ten corrections that were each 1/201 of their blocks would then count whole.
That step now has the base of the remainder's last step, so its divisor is at least that block's cohort.

**Test.** `tests/engine/test_step_remainder.py` and `tests/protocol/test_leaving_trainers.py`.

**Cost.** Under the defaults, an empty field in a branch's header. With `sparse`, each upload syncs a record with its bitmap of rows, and a branch's header has 8 more bytes for each block that is an author's last.
The previous blocks add 2 bytes an author and 16 a block, and share the limit of 8,192 blocks.
A leaver's last round has [all rows](H520-sparse-leave-exceeds-reserve.md) for all trainers, and its `leave` times out while there is no full batch. Its step of zeros has a receipt, with an id that starts with `pushsum-remainder-`.

**Open.** These still lose a remainder.

- An uninstall during a run. A second disk would show one phone's typing, and shares on two disks would cost more than the rows that `sparse` omits.
  One between runs would lose nothing if [`suspend` published the remainder](W284-late-rows-overshoot.md), which then times out without a full batch.
- 64 blocks without a step of its author. Keeping it lets [rows overshoot](W284-late-rows-overshoot.md).
- A copy of the directory, since both copies would send it, and it has no label. `test_a_moved_directory_keeps_its_remainder` is an expected failure.
  In a failed attempt, the copy kept it unless a branch had a later step of the original. In the simulator it then counted once after a move, and if the original ran first. It counted twice if the copy ran first, and 1.5 times if both sent it together.
  An original could learn of the copy's step, but not of one in the same batch, where a mask hides the rows. The copy cannot wait for that, since a deleted original looks like one that has yet to start.
  In a second failed attempt, proposed by a tester (a language model), each step skipped a label, which named the remainder and which the author's next upload covered. The copy uploaded the whole remainder under that label.
  It then counted once after a move, if the original ran first, and if both sent it together. It counted twice if the original saved a step after the copy's block, but before its own catch-up, whether or not that step was sparse.
  A step that is not sparse already includes the remainder, and is confirmed, so the label could only refuse both. A fix would have to keep the remainder apart from such a step until its upload. That was not built.
- A whole branch whose digests do not identify the uploads: its merged branches disagree on the author's last block, or it adds a lent step and a later one, and has a merge after the later block, or two uploads fit the digests.
  The author then keeps only the rows that the branch has not changed (an expected failure of `test_an_absent_author_keeps_the_unsent_rows_of_a_lent_step_and_a_later_one`). As in [L522](L522-upgrade-loses-unsent-rows.md),
  a block with the row and a block without it, followed by another phone's equal change, give the same values. More digests in a branch would tell them apart, so this is not impossible. No attempt was built for merges.

A tester (a language model) checked the arguments for the first two, and found that they hold.
