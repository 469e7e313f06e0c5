# W150: two commands failed for the wrong reason

**Found by.** A language model's independent check of the fixes for W46 and W60.

**Symptom.** With credentials whose settings conflicted with the fleet's, `audit`, `export --seed` and `metrics --seed` said
that no peer had answered. `configure --socket` blamed the swarm directory for a stopped peer.

**Cause.** A client treated the conflict as a peer does. The authority's lock turned every `OSError` into its own error, and
`PeerUnavailableError` is one.

**Fix.** A client uses the fleet's settings. The package's own errors pass through the lock unchanged.

**Test.** `tests/cli/test_settings_errors.py`.

**Cost.** None.
