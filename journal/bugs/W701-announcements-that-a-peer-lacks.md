# W701: steps from one base exceeded their mean after a restart, a failover or a late rise of weight

**Found by.** An independent tester (a language model), on real processes. In each case two trainers had announced their steps rounds before the first was published.

| Trigger | The model moved by | Cause | Fix |
|---|---|---|---|
| One trainer is paused, a block of an older base follows, and the owner stops | 2 times the mean | The heartbeat's weight omitted a silent trainer after any block. Since [H481](H481-varying-counts-slow-training.md), that block may record no cohort for its base. | The weight has all silent trainers with a pending step. |
| One trainer is paused, and the owner restarts at once | 2 times | It resumed its role without a failover, and so reserved nothing. | It reserves the weight in its last run's heartbeat, which a neighbor reports. |
| A trainer raises its weight and saves, while its peer is cut off or has yet to get the first block | 1.4 to 1.6 times | The step named the raised weight as announced, so the owner saw no excess. | A step names the least weight that was announced, and only the owner raises that. |
| A trainer's peer process restarts during the step | 1.5 times | The base of an announcement is only in memory, so the step takes the present one. | The record `StepAnnounced` saves the bases, and the next run announces the step again. |
| The same, with a `suspend` of the peer, and the first block comes meanwhile | 1.5 times | The stop withdrew the announcement, although the application went on. | A stopping peer keeps a step that has begun, and the owner takes it for silent at once. `Trainer.suspend` and `leave` withdraw it. |
| The owner restarts after its heartbeat has expired, and before another has taken over | 2 times, in the simulator | No neighbor reported an expired heartbeat. | A report without a heartbeat has the last one's weight and age. |

**The rise of a weight.** The first fix trusted a rise once the peer had the first block from the step's base. But that block may have been written before the rise arrived, and a paused peer showed 1.6 times the mean.
An author cannot tell the two orders apart, but the owner can: each row of its table has the base from which on its weight is counted.
If the rise was late, or the owner has changed since the first block, the step's block gets a greater divisor.

| Rejected | Why |
|---|---|
| A rise counts once a later heartbeat shows no such block | The heartbeat does not show that the rise has arrived, so the answer would depend on a timeout. |
| The block lists the rises that it has counted | With weights that are assigned in each interval, that is thousands of ids a block. |
| A rise for the same base never counts | It was built first. But a `weight` that is assigned right after the trainer's start then missed its first step, which `test_unplugging.py` showed. |

**Cost.**

- One synced record for each announcement.
- A step whose weight rose in time shortens its block if the owner changes between the first block from its base and its offer.
- A peer that is suspended or becomes dormant in the middle of a step shortens the steps of one base, as a step of zeros would ([about 3 blocks](H1122-short-steps-after-a-stop.md) if steps overlap). One that restarts without its application announces that step for up to K rounds, as one that keeps running does.
- After a failover, trainers that have vanished within K rounds shorten the steps of one base.

**Test.** `tests/protocol/test_unseen_announcements.py`. In the fault search, applications now outlast their peers, and the oracle keeps an announcement across a stop.
That found one more case in 120 seeds: a wall clock that was set during the restart made the announcement expire. It now applies at any age to a step that names no `base`.
