# H416: `Cluster(mixing="groups")` refused an existing swarm

**Found by.** An independent tester (a language model), on real processes.

**Cause.** It compared the argument as given with the saved setting, for which "groups" had become "auto".

**Fix.** It compares the parsed settings.

**Test.** `tests/cluster/test_swarm_directory.py`.
