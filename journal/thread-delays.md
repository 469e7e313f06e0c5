# Finding tests that depend on timing, and the time that CI takes

This continues [Intermittent tests](intermittent-tests.md).

## The problem

`.ci/run` passed on one machine and failed on another, in one of about 1,030 tests that use real threads, sockets or processes.
That test expected a receipt's scale of 1.5 and got 2.0. We first guessed that the partner had stopped counting as a trainer.
That race exists, but gives 1.2. The 2.0 was the expected scale of a step that `step()` had not waited for.

## The search

Repeating a suite finds little: a run with no added delay passed. [`tests/delays`](../tests/delays/sitecustomize.py) instead makes
threads sleep at random where they block, in child processes too. The reported test then failed in 5 of 60 runs, within a minute.

| Probability, longest delay | Workers, cores | Tests | Failures |
|---|---|---|---|
| 0.05, 0.4 s | 8, any | 1,030 | Cause 2 |
| 0.2, 0.7 s | 16, 8 | 1,030 | Causes 4 to 6. A test with hundreds of iterations timed out. |
| 0.06, 1.8 s | 24, 8 | 1,134 | Cause 7, and the four under [Left open](#left-open) |
| 0.15, 0.7 s | 4, any | 29, mostly new, 5 times each | Causes 8 to 10 |

| | Symptom | Cause | Fix |
|---|---|---|---|
| 1 | A scale of 2.0 or 1.2 | See above. | The simulator checks the scale. Real peers only wait for a state. |
| 2 | A training scenario with no fault missed its target, in 3 of 14 runs | Steps were published before all joins, so their scales were relative to a smaller weight. | The runner waits for the joins: 1 of 20 runs then failed, of cause 3. |
| 3 | The same, by 2% | In the product: a peer that fetched a whole branch took the last block's divisor for its step. | `tests/training/test_receipt_scales.py` reproduces it in the simulator, and the product was fixed. |
| 4 | `DirectoryInUseError` after a failed sync | In the product: a call that began during the shutdown raised before the directory was released. | It waits for the release. |
| 5 | An emulated later release never mixed | Its patch missed pings, which only a delay causes. | It extends messages when they are encoded. |
| 6 | Three first rounds gave 3.5, not 3.33 | They fell into several blocks, with different divisors. | They wait for a full batch of three. |
| 7 | A scenario broke two promises, not one | `convergence_rounds = 2` also limits progress, to 0.2 s. | It uses the default. |
| 8 | A job's deadline left its directory locked | In the product: the batch loop's task was cancelled before its first step, and skipped its shutdown. | It is cancelled one iteration later. |
| 9 | A burst of updates made several blocks, in 5 of 5 runs | A round's timer ended the burst. | No round starts during the test. |
| 10 | An interrupted step saved nothing | The interrupt's timer fired before the save. | It starts after the save. |

The simulator does not depend on luck: 100 simulated tests, run in two processes with different hash seeds, ended with the same
event counts and times. A strict expected failure in it therefore cannot pass by chance. A change of the protocol does shift
its random draws, and tests with a thin margin then fail on every run.

### Left open

These failed once each with delays of up to 1.8 s, which is near the failure timeout of 2 s and 18 to 36 of the tests' rounds.

| Test | Symptom |
|---|---|
| The benchmark's throughput phase | An update counted 0.301 times, with a limit of 0.28. A second owner would explain it; not traced. |
| A dormant peer's metrics after `leave` | The value never appeared: cause 13 below. |
| Trainers with different budgets | The estimate missed the receipts' sum. That was before the fix of cause 3, and it passed 5 runs with delays of up to 0.7 s after it. |
| Three trainers with different data | It exceeded a timeout: it makes thousands of calls, and each may be delayed. |

## The second search

CI then failed in a NAT test, after three local passes. We repeated the 1,175 tests that use sockets, threads or processes,
which an audit hook identified, on all three sets of versions, at a load average of 25 to 110 on 32 cores.

A probe that slept and synced 20 times a second for 80 minutes, a whole CI run included, was at most 0.04 s late, and its longest
sync took 0.24 s. So long pauses are rare, and a rare failure more probably comes from the protocol's own random choices.

| Delays | Test runs | Intermittent failures |
|---|---|---|
| None. Each of 515 tests with several peers or processes ran at least 14 times. | 17,089 | None |
| From 0.3, 0.25 s to 0.03, 2.5 s | 7,135 | 13: causes 12 to 15, and the three that remain |

One CI run has about 2,700 such test runs, so the first row is worth about six, and only bounds the failure rate of a CI run
below about 40%. Delays are the sharper tool: the NAT failure appeared in 0 of 249 swarms without them, and in 10 of 161 with them.

| | Symptom | Cause | Fix |
|---|---|---|---|
| 11 | A symmetric peer never had a relayed connection | In the product: [a missed punch blocked its pair](nat-transport.md#a-missed-punch-blocked-its-pair-for-120-s). | 0 of 136 swarms after the fix. The test also has two peers on one LAN, and a new one kills the only relay. |
| 12 | A callback had saved 5 steps, not 3 | A trainer saves early after half of the staleness limit, which was 1 s. | All trainer tests and doc examples have a long limit. |
| 13 | A dormant peer's metric never appeared, in 4 of 40 runs | A window waits 6 rounds for late values, which was 0.3 s. | Rounds of 0.3 s: 0 of 40. |
| 14 | The benchmark's rates were zero or absent, in 5 of 30 runs | Its phases lasted 0.4 s. | 40 rounds: 0 of 20. |
| 15 | The checker's test found no final receipt, once, in a run that its module shares | The disk was destroyed before a round had finished. | The test forges that receipt. |

Three failures remain, each seen once. With pauses of 1.8 s or more, a trainer logged that its seed was silent, and the
benchmark's first peer divided an update by its own weight only. The latter looks like a partition that the checker does not
know of; we did not confirm that. A test with thousands of calls timed out when 30% of its waits were delayed.

Reading and instrumenting found sources of chance that had not failed yet:

- The message fuzzer was seeded, but its mask keys were not, and a mutation keeps masks from canceling. The noise in a step's
  low bits depends on them too. All tests now seed them; `pushsum simulate` does not.
- Tests that create torch modules depended on the tests before them. A fixture seeds torch.
- Hypothesis has a health check that measures time, and one test failed if a download did.
- We compared the times of the first 25,000 events of about 2,000 simulated tests in two processes. Two differed because they read
  estimates in the order of a set, and two because of the mask keys.

Not fixed: a stopped peer's port can pass to a peer of a concurrent test, which then records a refusal of another swarm.
Two tests assert that there is none. We never saw it.

## CI

The three suites took 989, 1,028 and 1,318 s side by side, with 8 workers each. In one suite, tests without sockets or
processes took 6,700 of 8,200 s.

| Option | Result |
|---|---|
| Only the locked versions run 24 modules of long simulations | Chosen. The other two suites keep the fault search, and the tests of rounding, parsing and storage. |
| 14, 6 and 6 workers, each with one library thread | Chosen. |
| Each worker starts with its share of the long simulations | Chosen. With 9 workers, 99% of the tests had finished after about 13 of 18 minutes. |
| The longest tests first | Replaced: `worksteal` gave all 16 of them to one worker. |
| `--dist=load` with small chunks | Not tried. It would start the tests with the most processes at the same time. |

Those modules are 4,700 of the 8,200 s. From these sums, the locked job should take about 12 minutes with its setup, and the others about 10.
That is an estimate: the only run so far shared the machine at a load average of 50 to 90, which made tests about three times as slow, and took 25 minutes.
