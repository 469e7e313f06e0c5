# W321: trainers left the divisor while steps from their base were still to come

**Found by.** Independent testers (language models), on real processes, in four forms. None needed a fault.

| Trigger | The model moved by | Cause |
|---|---|---|
| A wake slot whose first round takes over 20 s | 1.7 to 2.9 times the mean | A second announcement did not extend the first. |
| A step that takes much longer than the one before it | 1.5 times | The same, after the announcement that a saved step implies. |
| 40 jobs of one round | 1.4 to 1.75 times | A finished job left the divisor, although its step had used its part of the mean. |
| `configure` or `publish` during a step | Each step up to whole | The new engine had no announcement, and the owner no table. |

**Fix.** The rule was replaced: see [the divisor of steps](../divisor.md), which also has the options that lost, the limits and the costs.

**Two later fixes.**

| Gap | Fix | Cost |
|---|---|---|
| A failover lost the table, and so every trainer that could not reach the new owner. | Each heartbeat has the weight of the pending steps. The peer that takes over divides the steps of all bases up to its own by at least that, for K rounds. | 9 bytes a heartbeat. Trainers that withdraw between the last heartbeat and the failover shorten the steps of one base. |
| A heavier step whose author could not know of the first block took its share from other bases in its block. | The owner raises the divisor until each base of the block fits what was reserved for it, to within 0.1% of the cohort. | Such a step shortens its block further, and by its whole excess if it is the only one from its base. |

| Rejected | Why |
|---|---|
| The first block after a failover is divided by all trainers in the map of joins | It wastes that round whenever most phones sleep. |
| Deputies get the table | It is 660 kB a round for each stripe and deputy at 20,000 trainers. |
| The new owner adds the heartbeat's weight to its own table | Nearly all trainers are in both, so it halves the round after each failover. |
| A step always counts with at most its announced weight | A job's rounds would never have their real counts. |

**Narrowed.** An owner sends its next heartbeat a tenth of a round after the last, once trainers that it did not know have added an eighth to that one's weight. The start of a slot thus costs up to 10 heartbeats a round, and steady training none.
A trainer that began during a failover took the place of an unreachable one in the heartbeat's weight. An announcement now says whether a heartbeat has followed it, and the new owner adds the others to that weight.
One that has missed the last heartbeat is counted twice, for the steps of one base, and one whose announcement crossed it is not added.

**Still open.** An announcement is missed if it is lost on its way, or if the owner stops before its next heartbeat, and the trainer does not reach an owner again before the first block from its base.

**Why no rule closes that.** Take two executions. In the first, `b` announces a step, and every peer that has heard of it then stops or is cut off. In the second, `b` never announces. All other peers see the same messages.
They must go on, since any connected set keeps averaging, and in the second execution the step of `a` must count whole, since it is the mean. So it counts whole in the first too.
When `b` returns, its step can then count only 0, which loses a saved step, or `a`'s share of a final block must be taken back, which its exact receipt forbids. An acknowledgement would only tell `b` that it has been missed.
More copies of an announcement make the first execution need more faults, but one cut of `b`'s own link always suffices.

**The allowance of 0.1%.** It applies only to a step whose weight rose while the first block from its base was on its way. Removing it was tried in an owner's table of 20,000 trainers. One step of three times its announced weight, alone from its base, then cut the block's move from 1.00 to 0.33.
Such a step is saved, so its weight cannot change, and it cannot go into a block of its own without a batch. So either its base exceeds the mean by that step's excess, or all others fall short of it by its ratio.

**Test.** `tests/protocol/test_announcements.py`, where a stop before the next heartbeat is expected to fail, and `tests/model/test_step_model.py`.

**Check.** A tester (a language model) found by reasoning that the argument holds if a lone trainer's step must count whole, and that the allowance of 0.1% rests only on the rule that a saved step never changes, since an author that has the first block before its upload could scale that upload down, as [L305](L305-limit-between-stripes.md) does.
