# P2: leaks that `exposed_uploads` did not count

**Found.** By a language model's independent check of an earlier release.

| Symptom | Cause | Fix |
|---|---|---|
| Training from before the first contact went up unmasked. | A lone peer merges its updates into its estimate, and a rebase counted as public. | Its first rebase is private. |
| A tensor that one member updated was readable in a full sum. | Contributors were counted for each stripe. | They are counted for each tensor too. `hold` keeps such an upload, and `upload` counts it. |
| An owner logged a sum of 7. | It counted its own update. | It waits for 8 others while that many train. |
| Contacts logged a phone's update count. | Each update added 1 to the sequence number. | It adds a pseudorandom amount, from a range that differs in each run. |

**What remains.**

- With exactly 8 trainers, each can subtract its own update from the published sum, so no protocol hides the sum of the other 7.
- The joined model of a peer without updates goes up unmasked, and is counted in `exposed_uploads`. A group is not mixed until that
  difference is summed, so waiting for a batch would stall it at every join. A mask could not hide a single join either: from its estimates
  `before` and `after`, any member computes the model as `((W + w) * after - W * before) / w`.
- An owner sees who is in each batch, and so can count a member's batches and compare sums. Only differential privacy bounds that.

**Test.** The later tests of `tests/protocol/test_exposure.py`. `test_a_joined_model_goes_up_masked` is an expected failure.

An independent check found two more cases of a tensor with one contributor. The owner's own offer had no bounds, and is now judged like the
others. The rotation flattened a one-row update to under the threshold of 64 steps, which is now 8. Below that, a bound cannot
tell an update from a remainder, so it is still neither held nor counted. The cost is one more rotation for an owner, and that `hold` keeps more updates.
