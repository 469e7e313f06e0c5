# H45: a seed at its connection limit never admitted anyone

**Found by.** A language model's independent check of the operator's tools.

**Symptom.** While the only seed was full, further phones, the auditor and a new public peer could not connect in 80 rounds.

**Cause.** Only unfinished handshakes were evicted, and a rendezvous connection is never idle.

**Fix.** While a dial waits, a full peer closes its oldest inbound connection, at most one a second, and none that is under
10 s old.

**Test.** `test_the_oldest_connection_makes_room_at_the_connection_limit`.

**Cost.** While a peer is over its limit, one of its neighbors a second must reconnect, and loses its tunnels through that
peer.
