# W17: `adopt` took a stale seed's model

**Found by.** A language model's independent check of the core under load.

**Symptom.** Three new peers adopted from a seed that was cut off, and the swarm ended at 0.5 for 0.875.

**Cause.** After 4 rounds any active peer served its estimate, so that a new swarm could start.

**Fix.** The serving peer decides. It serves an estimate that is not current only if that is within K rounds, or if it holds all weight that it knows of, as a first peer does, or has seen no other peer for `departure_timeout_s`. Otherwise it names public peers that it has seen, which the new peer dials.

That alone deadlocked when the adopter replaced the only public peer, without which stale phones cannot become current. So once two peers have refused, it takes the newest of their estimates.

**Test.** `test_a_new_peer_does_not_adopt_from_a_stale_seed`.

**Cost.** If all of a seed's partners were killed, new peers time out until one returns or `departure_timeout_s` has passed. A seed that is cut off for longer cannot tell that from their departure, and serves its estimate.
