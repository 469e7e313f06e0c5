# W461: `peers` omitted devices

**Found by.** An independent tester (a language model), on real processes.

**Symptom.** Through a dedicated seed, `peers` at times listed only the devices that a waking phone had known, with exit code 0.

**Cause.** It asked a random client of the seed, which answered whether or not it had caught up.

**Fix.** Only a current peer lists devices, as for an export, and only while no neighbor reports more joins, since those are repaired separately.
A dedicated seed chooses the peer as for an export.

**Test.** `test_a_peer_that_is_not_current_lists_no_devices` and `test_a_current_peer_that_lacks_joins_lists_no_devices`.

**Regression.** At first `peers` timed out while all phones slept, since their only host is then not current. A listening peer with no connection to a member and no download now answers too
(`test_a_host_whose_phones_all_sleep_lists_them`). Its list lacks any join that it has never heard of.
