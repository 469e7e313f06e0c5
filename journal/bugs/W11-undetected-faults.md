# W11: faults of an application that reach the swarm

**Found by.** Earlier checks by language models, which recorded them as limits. The open cases are expected failures in
`tests/training/test_undetected_faults.py`.

| Case | State | Cause, and fix or obstacle |
|---|---|---|
| Momentum survived a rollback after `gc.freeze()` | Fixed (`test_weight_copies.py`) | The search of the heap missed the optimizer. A step hook now finds it too. |
| Old weights copied in place counted as training | Open | Taking a large step that ends at earlier values for a replacement dropped honest training, and was removed ([L40](L40-training-taken-for-restore.md)). |
| A harmful step of the model's size passes | Open | A healthy step after a warm-up has the same norm. A lower floor dropped 103 of 160 healthy steps ([diverged-steps.md](../diverged-steps.md)). Telling them apart needs the loss, which the trainer does not see. |
| `submit_update` has no guard by default | Open | Its values need not be a model's, and any finite update is promised to count. A default limit would refuse correct ones. |
| Constant integer buffers that differ go unnoticed | Open | A permutation cannot be told from a per-peer counter or seed, which must be allowed to differ. New digests would also make 0.3 peers refuse new ones. |

No rule can fix these open cases, because each has a correct program with the same calls and values. The commonest unmarked copy is that
of a moving average after the last `step()`. A loop that clips its update in place before `synchronize()` makes the same write, and that
one must be submitted. Raising an error would refuse it too.

**The correct loop.** `tests/training/test_ambiguous_loops.py` has the correct counterpart of each of the four, and passes.

A tester (a language model) checked that each pair has the same calls and values, and found no gap.
