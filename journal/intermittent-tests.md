# Intermittent tests, and the time that CI takes

## The search

We repeated the tests that use real processes and sockets on a shared 32-core machine.

| Cores, workers | Load average | Runs | Failures |
|---|---|---|---|
| Any, 5 | 40 to 80 | 6 | None |
| 2, 2 | 70 to 120 | 2 | None |
| 2, 5 and 3, 8 | 90 | 2 | The 50 peers behind NAT did not converge in 60 rounds, both times. |
| 3, 8 | 870 | 1 | Cause 1, and five tests that missed deadlines. We did not trace those five. |
| 3, 3 | 290 to 440 | 2 | Cause 2 twice, and the churn benchmark once. |

| | Symptom | Cause | Fix |
|---|---|---|---|
| 1 | Mass drift of 0.14, in a run with four refunded uploads | The real-run oracle counted a refunded masked upload twice, and could not read a sealed one. That run's disks were gone; a deterministic test shows both faults. | The oracle follows refunds, and finds the key on the receiver's disk. It cannot if that disk is on another machine. |
| 2 | A NAT test never reached its expected value | It submitted an update while owners still counted the destroyed peer. The shares committed to that peer equalled the deficit. | The test waits until every survivor's group excludes that peer. |
| 3 | With three peers and extreme churn, the audit missed a join in 5 of 43 runs | Departures overtook slow joins, so a peer could be destroyed with every holder of its join record. The schedule itself replaces peers one by one. | A departure waits for the joins scheduled before it: 0 of 55 runs failed, under more load. |

The churn failure that led to cause 3 had another symptom: two peers were never current. It did not recur in 108 runs, so it is not
traced. Losing all seeds to such departures would explain it.

## CI

It took 12.3 minutes, with three test suites in sequence.

| Change | Before | After |
|---|---|---|
| One job at a time for every 8 cores | 21.8 minutes, the sum of the four jobs | 8.2 minutes, at a load average of 70 |
| pip installs only torch, and uv the rest, with the same versions | 376 s with the linter, at a load average of 70 | 30 s, at one of 50 |

In that run, the job with the locked versions stopped before its tests, and a failing search of 150 seeds prolonged the other two.

**A true warning in a budget test.** `test_a_step_waits_while_the_peer_is_dormant_and_an_interrupt_ends_that` failed in one of nine jobs, with the warning that its step waits for a masked batch.
Its first step waits for about 16 rounds of 50 ms, and a stall of the process for 0.3 s in that time ends `mix_timeout_rounds`, in 3 runs of 3. The test is about dormancy, so it now lifts that timeout, and keeps all its assertions.
We first blamed [the wait for further members](bugs/P820-first-steps-with-a-budget.md), but a second language model measured the same 16 rounds without it. It is the wait of a new owner for the trainers' announcements, half a timeout from the swarm's start, and a timeout is at least 2 s.
The same first step took 15.6 rounds of 50 ms, 3.4 of 0.25 s and 1.0 of 1 s. With a budget, the wait for members makes that at least 10.
