# L383: the newest old model never reached the upgraded peers (fixed)

**Found by.** An independent tester (a language model), on real processes.

| Symptom | Cause | Fix |
|---|---|---|
| A host that left right after its upgrade took 20 steps with it. | It installs its model once it is current, and the handover had already fixed what the successor must have. | `leave` waits for the installation, which restarts the handover. |
| A phone that had slept pulled the hosts back from 2.03 to 1.06. | A peer that had ever had a plain update was no trainer, so the hosts installed nothing, and the phone's model was the only branch. | Every directory of a swarm with a trainer installs its model. |

Before 0.4, a host has no record that its swarm has trained. Its model is then still replaced by the first trainer's, until a newer trainer upgrades.

**Cost.** A peer that has not been current since its upgrade cannot leave.

**Test.** `test_a_peer_that_leaves_at_once_passes_on_the_newest_model`, `test_a_phone_that_slept_does_not_pull_back_hosts_that_once_had_a_plain_update`.
