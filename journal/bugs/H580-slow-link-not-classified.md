# H580: a slow link with normal timers stayed classified as fast

**Found by.** A language model's review of the code, and testers on real processes.

**Symptom.** With 3 of 24 links ten times slower, the other trainers made 0.25 steps a round instead of 1, and none of the three became a leaf. The simulator hid that, since its slow peers had slow timers too.

**Cause.** A link counted as slow only if one transfer took 2.5 rounds. That was known only once the transfer ended, was forgotten at each start, and also blamed the partner of a slow peer.

**Fix.** [Each link is measured by its rate](../slow-links.md), and its limit is saved.

**Test.** `tests/protocol/test_slow_links.py` and `tests/rpc/test_link_meter.py`.

**Cost.** Up to about 30 bytes in a reply, poll or release, and a new record. The first rounds after a link has become slow still wait for it.
