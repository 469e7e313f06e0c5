# Do 20,000 real peers converge, and keep up through faults?

**The questions.** One machine holds about 1,000 small peers or 100 full-size ones, so it cannot answer these.

1. Where does the time of the reference workload go, at the density of 10 peers a core that 20,000 full-size peers would need? (1,000 peers, 13 machines.)
2. Do 20,000 real peers with a small model start, keep up with continuous updates under churn, and survive the loss of a machine and a split between two sites?
3. If so, do 20,000 peers with 5M parameters converge and stay there, and for how many bytes?
4. Do 1,000 full-size peers keep every promise through a real power loss? The [first attempt](thousand-full-size-peers.md) filled its disks.
5. Does `mixing="pairs"` keep the promises at 1,000 real peers with 10% slow? One epoch takes them 30 s of 32 cores, and that run did not finish on one machine.

**The answers are yes,** with rounds that were longer than 10 s where peers shared cores. [The results](../docs/multi-machine-runs.md#results) have the passing runs, and
[another entry](where-the-time-goes.md) answers the first question. All runs had AMD EPYC virtual machines and 50 ms round trips. They took about 975 core-hours.

## The runs that led there

| Peers, parameters, round | Peers a core | Result | What followed |
|---|---|---|---|
| 923, 5M, 10 s | 10 | **Stopped.** By a mistake in the script, the first machine did not run, and several founders met. Hardly any peer was current for 160 s, and each had sent 80 MB | No account had a shared model, so every join went up as mass. [Equal models are now shared in any start](mass-start.md) |
| 1,000, 5M, 10 s | 10 | Passed, with 13.4 MB | Calls survive one timeout. Status calls no longer run the engine |
| 5,000, 262,144, 20 s | 31 | Passed in 2.1 rounds | The founder had 780 descriptors, and 32% of its CPU compared neighbors' versions. Crowded peers now shed links |
| 1,000, 5M, 10 s, three power losses | 6 | Passed, with 220 blocks and 110 MB for three updates | Small collections are paced. That gain is not measured |
| 20,000, 262,144, 20 s | 39 | **Failed.** All were current only after about 12 rounds, and 57% of the updates were published 7 rounds after they were saved. One summary was missing, so no check ran | The founder kept all 8 stripes for 100 s and used 84 s of CPU, much of it on repeated offers. Owners now pass on stripes at once, and offers are repeated less |
| 22,400, 10,000, 20 s, with faults | 39 | Passed | It had one stripe, and preceded that fix |
| 20,000, 5M, 30 s | 10 | Passed | Eight peers owned one stripe each, and every peer was current within about 4 rounds of the first start |

The failed run was not repeated, so the last row does not show that fix by itself: it also had four times the CPU for each peer, and longer rounds.

**Wrong guess.** The failed run had twice as many uploads as updates, which we took for dropped subtrees. The other half were joins that were still going up.

## What these runs do not show

- **The full model with faults at 20,000.** Only the small one had slow peers, churn, a lost machine and a split.
- **Training steps.** All updates were plain, since only those have an exact target under faults. Offers of steps still repeat at every heartbeat.
- **Rounds of 10 s at 20,000,** and NAT: every peer was public, and no dedicated seed ran.

## Noticed

- In the run with faults, 2,164 of 56,245 uploads were exposed, and 126 of 160,000 without faults. Neither is traced.
- The loss of the owner's machine stopped all blocks for about 3 rounds, and the split followed. The slowest 1% of updates took 7 rounds.
- The start of 20,000 costs each peer 8.9 MB, as much as the update.
