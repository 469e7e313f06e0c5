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
