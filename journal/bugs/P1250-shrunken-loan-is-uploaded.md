# P1250: a slow step was uploaded alone after its lenders had restarted

**Found by.** A tester (a language model), on real processes, before the fix for [H1000](H1000-loan-has-no-deadline.md) was merged, which made it likely.

**Symptom.** In a swarm of 12, the ten lenders restarted during the slow upload, and trained on. The slow step was then uploaded alone and unmasked.

**Cause.** The second attempt of a batch has only the members that have not failed, and a step in a small swarm accepts any batch.

**Fix.** A loan that is planned with a full batch sets `min_update_count`. If it shrinks below that, it ends without a sum, and the slow step gets new lenders. After six invitations it accepts a smaller batch, as any step does.

At first that also applied if only lenders were left. The same tester found that seven of them then waited 20.6 rounds after the slow peer was killed (H1251). Lenders alone are now summed (`test_lenders_do_not_wait_for_a_slow_member_that_has_stopped`).

**Test.** `test_a_slow_step_whose_lenders_restart_gets_new_ones` in `tests/protocol/test_straggler_costs.py`.
