# W201: reloading an optimizer's state reset or shifted its copies of the weights (partly fixed)

**Found by.** A language model's independent check of the fix for W20, and a comparison with loops that have no trainer.

**Symptom.** After `optimizer.load_state_dict(optimizer.state_dict())`, a schedule-free iterate lost its offset from the weights.
With MADGRAD, a reload during a swap submitted the swap, and a restore of the optimizer alone undid or repeated other peers' updates.

**Cause.** Any load of optimizer state was taken for a checkpoint from other weights. An origin kept its offset even then.

**Fix.** Each `state_dict` call of the model or an optimizer records digests of the copies and the weights. Loaded state that matches
such a pair stays. Other state restarts from the weights; for MADGRAD, `x0` is set so that a zero gradient moves nothing.

**Rejected.** Ignoring a load whose copies equal those that it replaces. Lookahead's slow weights are often equal in an older checkpoint.

**Test.** `tests/training/test_optimizer_restores.py`.

**Cost.** One hash of the weights and their copies for each `optimizer.state_dict()`, if it has copies. MADGRAD's state from an earlier run loses its momentum.

**What remains.** State from another run does not say which weights it belongs to. Its offset is the sum of a lead and of the swarm's
progress since, and keeping it would undo that progress. So the lead, which no `step_count` has included, is dropped.
`test_state_from_an_earlier_trainer_keeps_its_lead` is an expected failure.

**The correct loop.** State from a run that ended with no lead, after which the swarm moved by the opposite amount, has the same values. Keeping the offset would undo the swarm's move. `tests/training/test_ambiguous_loops.py` has it, and passes.
The pair has the same calls only while exported state does not name its weights, which is always so for state from a run without a trainer.

**A failed attempt.** A hook added the weights to the state that an open trainer's optimizer exports, and the next trainer moved the copies by the difference. The expected failure passed, but:

- Each run that restored the same checkpoint submitted the lead again. Three runs without a gradient moved a weight from 1.27 to 1.38, 1.48 and 1.59, where it stays at 1.27 without the hook.
- `torch.distributed.checkpoint.load` takes the exported state as its template, and so refused every earlier checkpoint with "Missing key". Only an entry in the state of a parameter survives `load_state_dict`, so the weights have no other place.

It was not kept. The lead that is dropped was never saved as an update.

A tester (a language model) checked this. The argument holds for state from a run without a trainer, and otherwise the peer's disk could name the weights.

**A second attempt.** Each export wrote the weights to a file under the digest of the copy, and the next trainer that met that digest used the file and deleted it.
The table has the trained weight after the resumed run. The last two columns use `schedulefree.SGDScheduleFree`, which exports in `eval()` mode.

| The file is also deleted | Export, stop | Export, train on, stop | `eval()`, export, stop | `eval()`, export, `train()`, stop |
|---|---|---|---|---|
| (Expected: a loop without a trainer) | 1.375 | 1.375 | 1.369 | 1.369 |
| (Today, with no file) | 1.266 | 1.375 | 1.250 | 1.313 |
| never | 1.375 | 1.484 | 1.369 | 1.432 |
| by the next optimizer step | 1.375 | 1.375 | 1.369 | 1.432 |
| by that, or an update from other weights | 1.375 | 1.375 | 1.369 | 1.313 |

One use does not suffice, since the exporting run can submit the lead itself. The last rule repeated nothing, but keeps the lead only if the weights do not change after the export, so periodic checkpoints gain nothing.
It was not kept: every export would write the model to the peer's disk, and the prototype used a directory of its own, with no rule for a crash between an update and the deletion, for the age of a lead, or for a new generation.

**State.** Argued for state from a run without a trainer. Open otherwise: the case of a last export has a working prototype, and no argument against a fix.
