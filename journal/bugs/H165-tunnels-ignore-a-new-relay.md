# H165: tunnels stayed on one relay after a second public peer had joined

**Found by.** A language model, which traced why a test's limit had been lowered.

**Symptom.** In 4 of 12 simulated runs, the new peer relayed none of 32 tunnels after 30 rounds. Release 0.3 had that in 3 of 12.

**Cause.** A tunnel was reviewed only at intervals that grow with its age.

**Fix.** It is also reviewed two timeouts after a public member has connected, if that member is a better relay. In the same 12 runs, the new peer then relays 5 to 17.

**Test.** `test_tunnels_move_to_a_public_peer_that_joins_later`, with the limit of release 0.3 again.

**Cost.** One more review of a tunnel for each connection to such a member.
