# H360: each short run left another account on every disk (fixed)

**Found by.** A review by a language model in the simulator, and an independent tester (a language model) on real processes.

**Symptom.** Two of five peers ran 24 times for 20 rounds, and a new peer's download grew 21 times. With plain updates of a 5M model, a peer reached 431 MB after 14 runs.
The accounts stayed if their owner left.

**Cause.** A restarted peer used its accounts only once it had met most of the weight, a confirmed witness, or 360 rounds of one run. None of that happens if most phones sleep and runs last minutes.

**Fix.** The wait is saved, and [spans runs](../witnesses.md). A leaver passed its accounts on after any witness, until [L500](L500-restored-snapshot-in-a-sleeping-swarm.md).

**Wrong guess.** That account ids grow with time. A crash sets the swarm round back, so a new id is now above all that its opener knows.

**Test.** `tests/protocol/test_short_runs.py`. On real processes the download now grows 1.2 times.

**Cost.** One saved field, and one in each report. An overdue peer trusts any member that it knew, so its restored snapshot forks its account sooner than before.
