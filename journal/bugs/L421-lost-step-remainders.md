# L421: the unsent rows of final steps were lost, with `step_rows=sparse` (partly fixed)

**Found by.** Independent testers (language models). The changes of settings showed on real processes. The hang was a lead from the code, and the other forms were documented limits.

| Symptom | Cause | Fix |
|---|---|---|
| Switching to `all` erased 90% of a final step. | A projection without row counts has no divisor, so the remainder was scaled by 0 and then cleared as sent. | Only sparse uploads and blocks touch the remainder. A step that cannot be sparse takes it along, in the record that saves the step. |
| In pairs, or with `compress_steps=False`, it was never sent. | Only compressed uploads had it. | The same. |
| `leave` lost it. | Nothing sent it. | A leaver saves a step of zeros, and waits for that. |
| An author that learned of its step from a whole branch lost it, and that step's unsent rows. | A branch did not show which rows the block had. | The author saves the projection of each sparse upload. A branch has a digest of the projection of each author's last block. |
| A lent step lost rows: 13% of the progress in the test. | Its block added them to the remainder, and the block of an earlier upload then cleared them as sent. | They wait beside the remainder until those uploads have ended. |
| A step of zeros was never published. | Its grid was fixed when it was saved, before the previous block had left a remainder. It then refused every projection as too fine. | The grid follows the remainder at each offer. |

A leaver saves that step only once it is current, so that rows from long ago are dropped as stale first.
A remainder is one phone's typing, so no neighbor gets it. It travels only as part of a step, and waits for a full batch whenever a step would.

**Wrong guess: a step of zeros can carry the remainder with its own divisor.** If the other trainers have stopped, ten corrections that were each 1/201 of their blocks would then count whole.
That step now has the base of the remainder's last step, so its divisor is at least that block's cohort.

**Test.** `tests/engine/test_step_remainder.py` and `tests/protocol/test_leaving_trainers.py`.

**Cost.** Nothing under the defaults. With `sparse`, each upload syncs a record with its bitmap of rows, and a branch's header has 8 more bytes for each block that is an author's last.
A leaver's last round has [all rows](H520-sparse-leave-exceeds-reserve.md) for all trainers, and its `leave` times out while there is no full batch. Its step of zeros has a receipt, with an id that starts with `pushsum-remainder-`.

**Open.** These still lose a remainder.

- An uninstall during a run. A second disk would show one phone's typing, and shares on two disks would cost more than the rows that `sparse` omits.
  One between runs would lose nothing if [`suspend` published the remainder](W284-late-rows-overshoot.md), which then times out without a full batch.
- 64 blocks without a step of its author. Keeping it lets [rows overshoot](W284-late-rows-overshoot.md).
- A copy of the directory, since both copies would send it, and it has no label. `test_a_moved_directory_keeps_its_remainder` is an expected failure.
  In a failed attempt, the copy kept it unless a branch had a later step of the original. In the simulator it then counted once after a move, and if the original ran first. It counted twice if the copy ran first, and 1.5 times if both sent it together.
  An original could learn of the copy's step, but not of one in the same batch, where a mask hides the rows. The copy cannot wait for that, since a deleted original looks like one that has yet to start.
- A whole branch that adds a lent step together with a later one, or whose merged branches disagree on the author's last block. The branch then does not show which upload's rows it has. As in [L522](L522-upgrade-loses-unsent-rows.md),
  a block with the row and a block without it, followed by another phone's equal change, give the same values. Only the projections of all blocks would tell them apart, and a whole branch is what a peer gets once those are gone. No attempt was built.

A tester (a language model) checked these arguments, and found untried fixes for the last two: a label in the manifest for each version of the remainder, which no mask hides, and a digest in the branch for each of an author's unconfirmed blocks.
