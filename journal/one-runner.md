# One runner for scenarios, the benchmark and the demo

## Problem

The benchmark, the demo and the scenarios each computed a target and scheduled faults. The benchmark checked less than the
scenarios, and could not span machines. Each of its phases is now a scenario. The risk was that the scenario runner, with
a client thread for each peer, would distort the figures.

## Options

Single runs on a shared 32-core machine, with the protocol of `0f59222`. 200 peers, 10,000 parameters and 0.5 s rounds:

| Sampling | Rounds | Of which detection, at most | Bytes a parameter |
|---|---|---|---|
| The old benchmark: exact errors, computed inside the peers | 22.8 | 0.2 | 22.3 |
| Every client thread samples unless another peer is known to fail | 31.2 | 5.0 | 31.4 |
| The same with a GIL switch interval of 20 ms instead of 0.2 ms | 28.0 | 2.4 | 29.5 |
| The same with the runner pinned to one core | 23.2 | 1.2 | 21.5 |
| One pool of 8 threads sweeps, and stops at the first failing peer | 27.9 | 4.2 | 24.2 |

The sweep was chosen because it reads each peer about twice, which matters for the CPU figure of a large model. Pinning
would let any busy process on that core stall the runner. A sample took 5.4, 2.8, 4.1 and 5.0 ms with 1, 2, 4 and 8 threads,
so the sweep has 3. Many small peers with short rounds are measured less sharply than before; they need a longer round.

With 16 peers, 5M parameters and 3 s rounds, the old benchmark gave 10.3 rounds and 22.0 MB, and the second option 10.7 and 22.3.

One interpreter cannot submit thousands of updates a second, so `load.in_process` moves that loop into the peers. It
saved all 400 updates a second that 200 peers were offered.

## Checking Same model

| Option | Outcome |
|---|---|
| Bound an estimate's change by the sum of the updates' norms | Not built. After a few dozen updates it allows any realistic magnification. |
| A workload with one coordinate for each update | Not built. No existing scenario would be checked. |
| Regress the estimate on the updates | Chosen. The residual measures coding error and unknown updates, so it also works on one machine of many. |

## Wrong guesses

- The runner stopped early once peers agreed. Members of a group also agree while updates are pending, so it now compares
  them with the receipts.
- The checker took the first passing sample as the time of convergence, although a sample may lack some peers. It now waits
  until every running peer has been read.
- A short switch interval was assumed to help any number of threads. Each waiting thread wakes once in every interval, and
  two runs of 200 peers took 110 s of system time.
- The old benchmark took the departed weight from the audit. The oracle reads the lost disks, and with 3 peers and churn of 100% a
  round, the audit missed some joins in 6 of 8 runs.
- As a scenario, the demo first saved 226 to 281 updates and ended at a loss of 3.0 to 3.2, against 2.5 before. With no
  running audit, fewer samples and one trainer computing at a time, together, it saved 905 and ended at 2.1.
