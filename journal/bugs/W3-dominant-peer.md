# W3: with a dominant peer absent, an update counted up to 1.9 times

**Found by.** The model check, and a language model's independent check of the core under load.

**Symptom.** A member was dropped and counted again, and the dominant peer then stopped. Its update counted 1.33 times.

**Cause.** Only a gossip exchange made an outstanding correction late. A publish changes what the correction starts from too.

**Fix.** A publish makes it late, so the owner withholds the mean until it has averaged with the dominant weight.

**Open in 0.4.** That wait ends after 30 rounds, and the test below then reads 1.33 again. No later rule can help. By then the
connected peers' mass over their weight has that factor. If the dominant peer was uninstalled, this is their target, which Convergence
requires within 60 rounds. If it is only cut off, Same model forbids it, and they cannot tell the two apart. A longer wait only
chooses the other promise. This does not rule out preventing the state, for example by counting a member only from its summed upload.
That is a restructuring, and leaves late gossip shares.

The argument assumes that the late mass stays with the connected peers. They could instead commit the dominant peer's part of it to that peer, as for
[W62](W62-step-outlives-its-group.md). That part is nearly all of it, light peers' updates included, so an uninstall would turn a magnification into lost data. It was not built.
In 30 simulated runs with faults, after which the dominant peer stopped for 45 rounds, no update was magnified.

A handover also skips the wait for former owners. No run has shown a magnification from that, and it is unchanged.

**Test.** Every trace in `tests/protocol/test_model_traces.py` must now stay within a factor of 1.01; three were allowed 2.
`test_late_mass_is_not_magnified_while_the_dominant_peer_stays_away` is expected to fail.

**Cost.** More publishes are withheld in groups that are lighter than the heaviest peer.

**Later fix.** [Labelled shares](../labelled-shares.md) close the cases that were open in 0.4. See
`test_the_update_of_a_dominant_peer_is_neither_magnified_nor_negative` in `tests/protocol/test_heavy_peers.py`.
