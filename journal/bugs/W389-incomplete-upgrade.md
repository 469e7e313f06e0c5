# W389: estimates and audits lack the directories that have not upgraded (open)

**Found by.** A documented limit of the [upgrade](../upgrade-to-labelled-shares.md).

**Symptom.** During a rollout from 0.4, a current estimate lacks the old side's mass, and counts an old owner's sums over too little weight. The audit omits old peers. A directory that never upgrades makes that permanent.

**Argument.** Up to 0.4, each piece of mass and each join was on one disk, and no directory knew the total weight. The two releases do not connect, so an upgraded peer has no source for the rest, as in a partition or after an uninstall on 0.4.
Refusing to be current until every directory has upgraded would stop the swarm for good at the first uninstalled phone. Holding back an owner's sums until its members have upgraded would lose them in the same case. No attempt was built.

A trained swarm's model is not affected, and neither is a rollout from 0.5, whose directories each have the whole state.

A tester (a language model) checked this argument: it holds for a directory that never runs again, but a bridge that speaks the old protocol could reach the old peers that still run, and was not attempted.

**Test.** `test_a_current_estimate_has_the_mass_of_the_directories_that_have_not_upgraded` is expected to fail.
