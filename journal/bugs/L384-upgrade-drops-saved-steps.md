# L384: an upgrade dropped saved steps (fixed)

**Found by.** An independent tester (a language model) found the second form on real processes. The first was a documented limit.

## The step of an old directory

**Symptom.** A trainer's unpublished step never counted, although its receipt kept its scale and became final.

**Cause.** The step was a part of the directory's mass, which a trained swarm ignores like any joined model.

**Fix.** The migration takes the unsent part of the last step out of the pending mass. Once the peer is current, and the old model is installed, it saves that as an ordinary step, with a real scale. It is stale if it is over K rounds old,
and the blocks of the new side plus the old side's distance since, in norms of the step, exceed K. A copy of the directory that upgrades later does not save it again.
The pending steps of a swarm without a `Trainer` count as plain updates, as their receipts say.

An update that had reached an old owner may be in a later old model, or in sums that are ignored. No disk can tell which. Its receipt therefore has `is_scale_exact=False`, and never becomes final.

| Rejected | Reason |
|---|---|
| Add a trainer's step as a plain update | Its scale was meant for the old side's weight, so it would be magnified. Every phone would also keep a second copy of the model. |
| Add an old owner's sums | Its members recover those from their own copies if it stays away, so they would count twice. |

## The step of an upgraded peer

**Symptom.** Another peer's upgrade dropped a sleeper's step as stale, although nobody had trained.

**Cause.** The height of the old models' chain is a rank, and counted as thousands of blocks.

**Fix.** Only blocks with steps age a step (`Progress.step_block_count`).

**Test.** The tests of unsent steps in `tests/upgrade/test_rollouts.py`, and `test_a_newer_old_model_does_not_make_a_saved_step_stale`.
