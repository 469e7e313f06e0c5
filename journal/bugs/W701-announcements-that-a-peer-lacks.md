# W701: steps from one base exceeded their mean after a restart, a failover or a late rise of weight (partly fixed)

**Found by.** An independent tester (a language model), on real processes. In each case two trainers had announced their steps rounds before the first was published.

| Trigger | The model moved by | Cause | Fix |
|---|---|---|---|
| One trainer is paused, a block of an older base follows, and the owner stops | 2 times the mean | The heartbeat's weight omitted a silent trainer after any block. Since [H481](H481-varying-counts-slow-training.md), that block may record no cohort for its base. | The weight has all silent trainers with a pending step. |
| One trainer is paused, and the owner restarts at once | 2 times | It resumed its role without a failover, and so reserved nothing. | It reserves the weight in its last run's heartbeat, which a neighbor reports. |
| A trainer raises its weight and saves, while its peer is cut off or has yet to get the first block | 1.4 to 1.6 times | The step named the raised weight as announced, so the owner saw no excess. | Until its peer has that block, it names the least weight that it has announced. |
| A trainer's peer process restarts during the step | 1.5 times | The base of an announcement is only in memory, so the step takes the present one. | None |

**Still open.**

- The restart of a trainer's peer. A fix must save the base with each announcement, or treat a `base` from before this run as the oldest cohort within K rounds. Neither was tried.
- A rise that the first block overtakes counts whole, if the peer has that block when it saves the step, or if the step is its first. A paused peer showed it on real processes, with 1.6 times the mean.
  The author would have to trust a rise only once a heartbeat from after it shows no such block, which would mute every rise in a step's last round. That was not tried.
- An owner that restarts after its last heartbeat has expired, and before any other peer has taken over, reserves nothing. This is from the code.

**Cost.** After a failover, trainers that have vanished within K rounds shorten the steps of one base. A step whose weight rose in time shortens its block, or has its former weight, if it is saved while the first block is on its way, or with no connection.

**Test.** `tests/protocol/test_unseen_announcements.py`, where the first two open cases are expected to fail.
