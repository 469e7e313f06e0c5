# H19: a wait on a step took 13 to 17 rounds (partly open)

**Found.** By a language model's independent check.

**Symptom.** With no fault, the wait exceeded its default timeout of 6 rounds.

**Cause.** An owner deferred a masked stripe whose steps were below its tensor's average, for up to 12 rounds. It counted as settled, so the trainer went on without it.

**Fix.** Deferral is removed. [W1](W1-wait-omits-light-update.md) has the cost.

**Test.** `test_a_stripe_with_small_steps_is_published_in_every_round` in `tests/protocol/test_publication.py`.

**The last wait of a run** took 8 rounds after the fix for [P1](P1-small-and-unmasked-sums.md), because members that had stopped counted as
training for at least 7. That minimum is now 4 (`test_the_last_step_of_a_run_is_published_within_the_default_timeout`). An owner cannot tell a stop
from a pause, so a pause of over 4 rounds and 2.5 intervals can now expose a step. After steps that are several rounds apart, the last
wait still exceeds 6 rounds.

**After idle time** that wait took 31 rounds, as a later check found. The time before a peer's first step counted as an interval for four steps.
It, and a pause of over K rounds, now count only while no other is known (`test_idle_time_before_a_run_does_not_delay_its_last_step`).
After exactly one step of each member, the age of that step's `base` tells idle time from slow training
(`test_the_base_of_a_first_step_tells_idle_time_from_slow_training`). The default timeout now extends to 45 rounds, so none of these waits fails.

**No fix exists for first steps without `base`.** Members that idle for 16 rounds, step once and stop make the same calls as members that need 16 rounds
for each step. A short wait for the first exposes a step among the second, which `test_steps_wait_for_members_that_train_slowly` forbids.

**Later fix.** [Labelled shares](../labelled-shares.md) close a part of it. A step that needs a full batch, as on a budget, still waits until enough
trainers return. See `test_idle_time_before_a_run_does_not_delay_its_last_step` in `tests/protocol/test_exposure.py`.

**Jobs.** [Wake slots](../wake-slots.md) make phones train together, and a job or a `step()` now returns after `budget_timeout_rounds`. Fewer than 8 phones with
budget left still publish nothing. See `tests/training/test_wake_slots.py`.

## Why the rest has no fix

This also covers plain updates under `hold` (K15). Suppose that fewer than `min_aggregation_count` authors have an unpublished update, and that a block publishes any of them. Every member reads its estimate before and
after that block, and the difference is their weighted sum. That is a sum of too few updates, whatever masks it travelled under.

| Idea | Why it fails |
|---|---|
| Idle members add zeros | The difference is the same. |
| Count several steps of one author | The sum still has too few people's data. |
| Publish the same old updates again beside it | Members know the earlier block, and subtract it. |
| Idle members add noise | Noise that stays changes the average, and noise that is removed later reveals the sum then. |
| Let `suspend` return without publishing | It promises that the update counts on another disk. `close` already stops at once, and keeps the update. |

So with too few authors, Privacy and Progress exclude each other, and the settings choose one.

### A gap in that argument

A language model tried to break it. It holds for fewer than 8 authors, but **it does not cover authors that take turns.** On real processes under `hold`, four peers saved an update and stopped, and then four others saved one.
Eight authors had an unpublished update, and nothing was published in 15 rounds. With the first four still running, all eight were.

### The corrected argument

What counts is the number of authors whose updates a connected set of running peers **has**, in any form, and not the number that have saved one.

| Case | Result |
|---|---|
| Fewer than 8 authors have an unpublished update | No fix exists, as above. |
| 8 have, but no peer that met the first ones is running with the later ones | No fix exists. The running peers have nothing of the first updates, so for them this is the first case. |
| Some peers run through both turns | A fix exists on paper, and **was not attempted.** Each author leaves one additive share with each of two peers, which publish once they hold eight authors' shares. A single one could keep shares that are encrypted for others. |

The last case breaks no promise: Convergence omits updates that exist only on stopped disks, and without those there are four. Its fix would be a second upload protocol. Phones vanish without warning, so each would leave its shares at once,
uncompressed, since no projection is known yet. [Wake slots](../wake-slots.md) instead make phones run at the same time.

A tester (a language model) checked the corrected argument, and found no gap, but a running seed makes the last case the usual one.

**Expected failure.** `test_authors_that_take_turns_fill_a_batch` in `tests/protocol/test_known_issues.py`.
