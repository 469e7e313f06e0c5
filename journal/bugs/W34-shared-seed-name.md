# W34: a seed name that included the peer itself was discarded

**Found by.** A language model's independent check of the network.

**Symptom.** The second of two public peers with one seed name skipped `adopt`, and was current alone.

**Cause.** Its dial reached its own listener first, so it deleted the seed.

**Fix.** It remembers each IP address at which it reached itself, and dials the name again without those. The seed is deleted
only if no other is left. Comparing with the local interfaces was rejected, since that misses a cloud's translated address.

**Test.** `tests/peer/test_seed_names.py`.

**Cost.** A founder whose seed name also lists a stopped peer waits for it, as for any other seed that is down.
