# The divisor of steps

## Problem

An owner divided each block by the weight of the trainers that had repeated an announcement in the last 2.5 rounds. Independent testers (language models) found four ways, all in plain use, to leave that set while
steps from one's base were still to come: an announcement that was not extended, the end of a job, a change of settings, and a weight that was announced too low. Short jobs in wake slots moved the model by 1.4 to 2.9 times their mean.
The repeated announcements were also half of all offers that an owner handled.

## Decision

**A block's divisor is at least the greatest weight that was in progress at any block with a step from the oldest base of its steps, or from a later one.**

The first block with a step from some base counts all steps that were announced from it. Every later block with one of them has at least that divisor. So their coefficients add up to at most 1,
and nothing that happens after the first block matters: no timeout, no stop and no change of owner.

| Part | Where | Rule |
|---|---|---|
| Base | `progress/activity.py` | An announcement saves the branch's step count. The saved step keeps it, and its offers name it. |
| History | `accounts/cohorts.py` | Each block records the weight in progress under the newest base of its steps, and the branch's header keeps 32 such entries. Folding two only raises a divisor. |
| Owner's table | `progress/trainer_table.py` | A silent trainer stays for K rounds, but counts only in blocks with a step whose base it may share. A transfer passes the table on, and a change of settings keeps it. |
| Weight | `limit_step_weight` | A step that is saved after a block with a step from its base or a later one counts with at most the weight that this block had reserved for it. |
| Renewals | `Announcer` | A step's offer announces the next step. Another message follows only for a new owner, a change, or a step that takes longer than expected, at doubling intervals. |

## Options that lost

The first four are mutants of `tests/model/step_model.py`. The counts are of 400 seeds, of which the rules fail none. The others were argued.

| Option | Problem |
|---|---|
| Announcements last until their step is published, with no history | A finished author still leaves the divisor: 81 seeds overshoot. |
| The base is the branch at the time of the save | It misses the blocks during training: 23 seeds. |
| Trainers only announce themselves again to a new owner | One that is paused cannot: 9 seeds. |
| The owner alone scales a block down for steps that are heavier than announced | The heavy step then takes its share from other steps of its block: 13 of 6,000 seeds. |
| A finished author stays in the owner's table | The table is lost in a failover, and the owner would need each trainer's base. |
| A silent trainer counts in every block for K rounds | With churn of 100% an hour, every step would be 11% shorter. With short jobs that are killed, more. |
| Each base has a budget of 1, which its steps use up | A block has one divisor, so one late step would cancel the 20,000 others in it. |
| Every step counts with at most its announced weight | Steps that share the first block would lose their true weights, which need no announcement. |
| A transfer records the table's total in its empty block | No withdrawal could remove a trainer from that, so each slot would begin with the last one's cohort. |

## Wrong guesses

- **The table can travel with the request for a transfer.** Jobs end together, and their withdrawals then arrived between that request and the transfer. It now follows the reply.
- **The model's first version found no flaw, so there is none.** In 20,000 seeds, 3 overshot by up to 33%. Each had a step that was heavier than announced, and whose author had not yet seen the first block. See the limits. The owner now limits each base of a block by itself.

## Limits

- **A failover loses the table.** Connected trainers announce themselves to the new owner at its first heartbeat. One that cannot reach it is counted only through the total in the stopped owner's last heartbeat ([W321](bugs/W321-trainers-leave-the-divisor.md)).
  Replicating every announcement would send each phone 20,000 of them a round.
- **An announcement is not acknowledged.** The fault search showed that a forwarder's suspend lost it, so it now goes to a random peer if its next hop is gone. One that is in transit at a stop waits for its repetition.
- **A step can be saved with a weight above its announcement while the first block from its base is on its way,** or in the 2 rounds before its peer notices that it is cut off. It is immutable, and shares one divisor with its block. The owner raises that divisor until the steps from each base count only what was
  reserved for them. It ignores an excess of up to 0.1% of the cohort, or one phone of 20,000 that returns with such a step would shorten a round severalfold.

## Cost

- A block with a late step is divided by the greatest cohort since its base. A phone that returns in the evening with a step of the morning thus shortens that block to the night's divisor. [H480](bugs/H480-late-steps-shorten-blocks.md) limits how often.
- A withdrawal that is lost, as when the owner stops at the same moment, shortens the steps of one base, if those follow within K rounds.
- Stripes whose owners know different trainers have different divisors. After a failover that lasts for the steps of one base, where it lasted for 2.5 rounds.
- The owner's table takes about 25 ms of a server core for 20,000 offers, and 20 to 60 ms for a block. An offer grows from 58 to 66 bytes, and a steady trainer sends one for each step, where it sent two. A transfer passes on 33 bytes a trainer.

In the simulator, 24 trainers with weights from 200 to 2,000 each made a step of 1 a round, for 80 rounds. The table has the model's progress a round, for three seeds.
A trainer that stops is absent for 5 rounds, and the cohort's padding and failovers cost both rules alike.

| Load | Former rule | This rule |
|---|---|---|
| Steady | 1.00 | 1.00 |
| Each is killed once in 360 rounds | 0.99 | 0.98 to 0.99 |
| Each suspends once in 18 rounds | 0.93 to 0.94 | 0.89 to 0.92 |
| Each is killed once in 18 rounds | 0.70 to 0.76 | 0.59 to 0.67 |

These figures are of the first version, in which every block since a step's base limited it. [H481](bugs/H481-varying-counts-slow-training.md) has the change, and the cost of weights that vary.
