# W461: `peers` omitted devices

**Found by.** An independent tester (a language model), on real processes.

**Symptom.** Through a dedicated seed, `peers` at times listed only the devices that a waking phone had known, with exit code 0.

**Cause.** It asked a random client of the seed, which answered whether or not it had caught up.

**Fix.** Only a current peer lists devices, as for an export, and the seed chooses the peer in the same way.

**Test.** `test_a_peer_that_is_not_current_lists_no_devices`.

**Cost.** `peers` times out while no peer is current.
