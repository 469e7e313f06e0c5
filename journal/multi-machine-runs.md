# Runs on several machines

The figures are in [figures of 0.1](figures-of-0.1.md#several-machines). This is how the runs were designed and what they found.

## No coordinator

A controller that sends commands to an agent on each machine would be simpler to script, but it is a remote-execution
service that users must secure, and it dies in the very faults under test. Instead, the schedule is a pure function of
the scenario file, each machine performs its share by the wall clock, and the history is the only state. Resuming after
power loss is then the same command again. The cost: a run cannot stop early, and actions that need every disk at one
instant work on one machine only.

A destroyed machine takes its history with it, and then the departed weight could only be compared with itself. So the
power is cut first, `--abandon` reads the dead disks without starting a peer, and then the machine is destroyed.

## Rehearsals, on 4 machines with 2 cores

| Rehearsal, on the float32 baseline | What it showed |
|---|---|
| 24 peers, 11 power cuts, 32,301 updates | Nothing lost; drift 3e-15. |
| The same without `fdatasync` | Fails at the first cut, with an empty state file. So the cuts do drop unsynced writes. |
| 8 peers a machine, 5M parameters | 30 to 50% CPU, 2.1 GB of memory and 1.1 GB of disk: 125 machines are enough. |
| 160 peers a machine, 1,000 parameters | 25% CPU and 2.3 GB. We had planned to share processes, and did not need to. |
| Summaries of that run | 2.3 kB a peer after 21 rounds. We estimated 150 MB for 20,000 peers with the ledgers, hence `checks.audit = false`. |

## The audit at 20,000 peers

Synthetic ledgers with the counts of the real run (1.2M shares and 4.4M dials) showed that the estimate above was too
low. Two thirds of a report are the joined weights of the 440 peers that it has seen, and the audit uses only their union.

| One machine's 160 reports | Compressed size |
|---|---|
| As they are | 2.43 MB |
| Each join record once (chosen) | 1.08 MB |
| As they are, in one LZMA stream | 0.87 MB |
| Both | 0.72 MB |

LZMA would have changed the summary's format for a further third. With the real run's 125 summaries and those ledgers,
138 MB in all, `pushsum check` takes 27 s and 1.6 GB on one core of a shared machine.

## What the runs found

1. **Groups stalled in a silent partition.** On one machine a partition resets connections, and every test passed.
   Between real sites the packets just vanish. At `2cbf5aa`, the peers of one machine sent 0.4 MB a round instead of
   2.4 MB for the whole 110 s split, and their spread did not fall: half of their contacts each cost a full timeout.
   After the fix they resume within about four rounds. The run had passed, because no check covers a split that the
   scenario does not know about.
2. **An acknowledged update was lost on an intact disk** (`everything.toml` in groups, seed 11). The mass was off by
   7e-3 with the weight exact. Regressing the residual on every recorded vector gave one update, times its peer's
   weight, to 3e-12. That peer had been cloned, saved the update, was killed before any exchange, and lost the fork to
   its clone. Updates now advance the sequence number.
3. **A stalled host wrecked a training run.** In the first soak, at `10f4ef1` on an overloaded machine, one peer's weight
   fell to 9e-5 of its joined weight. Estimates grew from a norm of 102 to 6e6 in 5 s, the trainers trained on them, and
   the held-out loss went from 1.8 to 547, and later to 1e5. Weight and mass were conserved throughout. It matches a bug in leaf
   classification that was fixed meanwhile: at `2935eb1`, 12 training runs under bursts of 60 busy processes on 2 cores
   never exceeded their initial loss.
4. **The busiest of 20,000 peers sends almost 4 times the median.** The first guess was that seeds stay everyone's
   anchors. But the busiest peer of each of six machines was not a seed, and the ratio only went from 3.95 to 3.67 with
   that fixed. The cause was [copies of the earliest peers' entries](membership.md#the-busiest-peer-after-a-mass-start).
5. **Handshakes dominate a small model.** The 20,000 peers dialed 2.3 times a round, and 4% of their bytes were payload.
   The machines that we looked at were 75 to 85% busy.
6. **Transient errors are large** after a whole site restarts: 1,900 at `2cbf5aa` and 620 at `90a8f63`, for the worst
   of 1,000 peers. At `e72569e` the worst was 75, for one sample, on a peer that had joined with a weight of 21. An update
   moves the estimate by its size times the joined over the held weight, and the held weight can be 5% of the mean. For
   the heaviest peers that allows several hundred, so the earlier figures probably have the same cause. Raising the 5% to
   20% moved the worst of 200 scripted peers from 26-30 to 18-26, too little to change it.
7. **Rare simulator failures need the full 100,000 seeds.** 20 of 100,200 failed at `fec43a2`: 7 on convergence, 4 on the
   audit, 3 on mass, 3 on an old disk and 3 with an exception. The fixes removed the mass errors and the exceptions, but
   the same seeds at `0ed3176` gave 19 failures, 11 of them new convergence failures.
8. **Lost contacts are redialed without end.** In the second soak, 99% of 163,908 dials failed, nearly all retries of lost
   contacts: about one per peer and round. [A backoff slows healing](membership.md#no-backoff-for-lost-contacts), so it
   stays.

## Repeated runs

| Run | Commit | Result |
|---|---|---|
| 1,000 peers with faults | `2cbf5aa` | 32.9 rounds, 9,892 updates, a departed weight of 14.12. |
| 20,000 peers, 125 machines | `10f4ef1` | 26 rounds, 1,850 exchanges a second, busiest 3.95 times the median; no audit. |
| The same | `90a8f63` | 29 rounds, 1,840 a second, 3.67; no audit. |
| 22,400 peers, 140 machines | `ed03eaf` | 29.8 rounds, 2,060 a second, 1.38; the audit balanced. |

20,000 peers of which a tenth are slow start only 1,820 exchanges a second, so that scenario could not reach 2,000. Dropping
the slow peers would have made convergence easier, so the scenario has more peers instead, at the same 160 a machine. The last
run changed both the membership rules and the choice of seeds, so it does not say what each gains by itself.

| Soak | Rounds | Memory, MB | Disk use, MB | Final loss |
|---|---|---|---|---|
| `10f4ef1`, one hour on an overloaded machine | 14,422 | 54 to 59 | 1.5 to 6.1 | 60,000 |
| `2935eb1`, 34 minutes of 0.2 s rounds | 10,221 | 56 to 60 | 1.3 to 1.8 | 1.76 |
| `ed03eaf`, one hour | 14,441 | 53.5 to 59.3 | 1.2 to 1.8 | 1.85 |

## Two tests on starved cores

On two cores that other work also used, two tests failed. The three-machine test allowed 2 s for its machines to start, and
they took 11 s, so no time was left for updates. It now allows 20 s. The trainers' test ended at 5.1 instead of 10 +- 4.
Its three threads run at uneven rates when starved. With three busy processes on the same two cores, it failed 1 of 40 runs at
`c9d4db7` and 0 of 40 at `da3c7de`, so it is no regression. It is unchanged.
