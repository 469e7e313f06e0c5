# W940: new peers that restarted during an outage of the seeds diluted a sleeping swarm (fixed)

**Found by.** A tester (a language model) that checked the fix of [W911](W911-joins-while-the-swarm-sleeps.md), on real processes.

**Symptom.** Two new peers waited for the model of a trained swarm that slept. They restarted while the dedicated seed was down, reached each other and became current. After the swarm returned, its final plain update counted half.

**Cause.** The seed's statement that the swarm has trained was only in memory, whereas the contacts were saved.

**Fix.** A peer without the trained model saves the statement (`SwarmTrainingStated`). It holds until a dedicated seed answers in a later run, so emptying the seeds still ends the wait.

**Test.** `test_new_phones_that_restart_while_the_seeds_are_down_do_not_dilute_a_sleeping_swarm` and the test after it, in `tests/protocol/test_seeds.py`. On real processes, the update now keeps its coefficient.

**Cost.** One kind of record, and one sync for each new peer of a trained swarm. If every trained disk and every dedicated seed is gone for good, a restart no longer ends the wait. An empty seed or a new generation does.
