# Acceptance runs

## Problem

The independent load scripts and reproductions had not been run together since many fixes. Which still pass on real processes?

## Results

All ran once on 32ea0058, sharing five cores that were often saturated. Language models wrote the scripts, which are not in this repository.

**A compressed week.** 100 phones ran 7 nights of 40 rounds, in rounds of 3.5 s, with plain updates. Half of the sessions ended by `suspend`, 40% by a kill, and 10% by an uninstall. It passed.

| Measure | Result |
|---|---|
| Marked updates that are off by over 1% at the end | 0 of 2,440 |
| Largest coefficient in any sampled estimate | 1.002 |
| Difference between the 90 last estimates | 0 |
| Error of the audit's weight | 6e-14 |
| Fast phones' waits | Median 1.0 round, 99th percentile 10.3; 3 of 3,757 timed out after 15 |
| Fast phones' `suspend` | Median 0.9 rounds, at most 9.6; none of 298 timed out |

The long waits were in the two nights in which other scripts took the most CPU. In the other five, none took over 6 rounds.

**Fault cases.** [H346](bugs/H346-untraced-fault-seeds.md) traces the 4 of 14 that failed in pairs. All 14 passed in the default mixing, on bc006824. **Short runs** are in [Growth](growth.md).

**Reproductions.** 147 of 154 passed unchanged in the first run.

| Failure | Trace |
|---|---|
| Three privacy scripts | The open P1, P821 and K10 |
| Ten trainers save one step each, beside one at 128 kbit/s, with 2M parameters | Their steps are unpublished after 50 rounds, in three of three runs. An earlier commit took 2 to 3. This is [H1000](bugs/H1000-loan-has-no-deadline.md). |
| An export with an ambiguous template | It is refused and writes nothing, which the script did not expect. With the `config.json` that the error names, the frozen tensor is unchanged. |
| A load before a warm-up step | Its setup calls `Trainer.suspend()` 0.3 s after a new swarm's start, which returns False. An account's first step block waits about 1 s for other trainers, so the call needs 0.7 to 0.8 s, against 0.2 s in 0.5. With a longer timeout, the script passes. |
| Recovery from an overload | Its baseline was overloaded by the other scripts. On bc006824 with two cores of its own, the swarm recovers in 15 rounds, where 30 are allowed. |

## After the last fix

The same scripts ran once on 058c4109, with new seeds and cores of their own, beside a fault search of idle priority.

| Check | Result |
|---|---|
| The week, in rounds of 3 s | It passed. None of 2,573 marked updates is wrong, and the largest coefficient is 1.001. None of 5,184 waits timed out, and the longest took 4.4 rounds. |
| Fault cases in the default mixing | 14 of 14 pass, some with an update that never became final (L347). |
| Fault cases in pairs | 11 of 14 pass, the case of snapshots with L3. Two had not settled after 60 rounds, the bridge and the line; they were not traced again. For restores, the checker reports 51 coefficients above 1, and a corrected copy none. |
| Reproductions | 151 of 154 pass, the export and the warm-up with the corrections above. The others are P1, P821 and K10. The ten trainers beside a slow one wait 6.3 rounds. |

The original checker's fit of a partial adoption in pairs is ill-conditioned. A second language model checked the corrected fit, which detected 12 of 12 planted errors of 1 to 3%.

## The record check of the final source

A language model ran real peers on the source of 058c4109, recorded every request and reply, and checked the record twice: with an earlier tester's checker, and with its own for coefficients, waits and exposed uploads.
Its own detected nine of nine planted faults, such as a doubled update, a wait without its update, and a step that is published alone.

**Runs.** 17 runs had 4,686 updates, 18,240 estimates and 924 faults: kills, pauses, partitions, dropped packets, power loss on ext4, full disks, restores, leaves and uninstalls.
They had steps, plain updates or both, in long runs or short jobs; one used `hold`, and one pairs. Four had 34 to 44 members and slow links, three of them with 8 stripes. Two further runs called `run_training_job` on 12 phones.

**Result.** No confirmed update was missing at the end, and none counted twice or negatively. All peers agreed, and every audit was exact. No step was exposed in a swarm of 32 or under `hold`.
Where two estimates showed a sum of under 8 authors, all 1,818 updates that could be checked had counted in `exposed_uploads` or `unconnected_uploads`.

| Flag | Trace |
|---|---|
| 337 of 3,462 final steps differ from their exact receipts by over 1% | The listed [W1240](bugs/W1240-merges-rescale-final-steps.md). Each changed after its publication, or overlapped a merge. Four were traced by hand. The smallest kept a tenth. |
| Six updates left current estimates for up to 10 rounds, in one run | **New:** [W1291](bugs/W1291-retried-update-drops-out-while-its-author-sleeps.md) |
| 6 waits of over 12 rounds on slow links, among short jobs | **New:** [H1290](bugs/H1290-slow-trainer-among-short-jobs.md). One more under `hold` was not traced. |
| 11 such waits in pairs, of up to 41 rounds, and one while owners were killed in each round | The limit of 12 rounds is the checker's, and no promise. Only two were read in detail. |
| 5 such waits, and a late job, while the tester ran three swarms on one core | None recurred with the same seeds on a free core. |
| A joined model counted 5% too much in a first estimate | An error of the check: that stripe had nine of the ten joins. |

**Limits.** Runs lasted 45 to 150 rounds, with up to 262,144 parameters, on four busy cores. Late joins widen the range that a coefficient may have. 393 updates in small sums could not be checked, mostly since their authors restarted first.
The check sees only published sums, and not an aggregator's. It covers no budgets, sparse rows, generations, upgrades, metrics or NAT.
