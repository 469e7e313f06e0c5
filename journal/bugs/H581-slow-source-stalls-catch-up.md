# H581: a returning peer kept downloading from a slow neighbor

**Found by.** A tester, on real processes.

**Symptom.** A catch-up of 8 MB took 62 s beside one idle neighbor on 256 kbit/s, and 4 s without it.

**Cause.** A download was given up only if its source had reported itself as slow, which a peer that only serves never did. Chunks that the old source still owed were not requested from the new one.

**Fix.** The downloader compares the source's rate with its own link, and requests those chunks again. It reports the rate, from which the source learns that it is slow. Three returning peers took 3.7, 3.9 and 3.9 s.

**Test.** `test_a_returning_peer_leaves_a_slow_source_which_remembers_that_it_is_slow` in `tests/protocol/test_slow_links.py`.

**Cost.** The old source still sends its window, of at most 512 KiB.
