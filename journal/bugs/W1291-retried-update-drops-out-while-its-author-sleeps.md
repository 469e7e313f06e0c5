# W1291: a retried update leaves current estimates while its author is stopped (open)

**Found by.** A tester (a language model), in the last [record check](../acceptance-runs.md#the-record-check-of-the-final-source). It showed in one of three runs of real processes with plain updates in short jobs. The simulator repeats it, on 32ea0058 too.

**Symptom.** An owner stopped with a block that had not spread. The others retried, and a wait and two calls of `suspend` returned. When the owner was back, six updates vanished from one stripe of the other peers' estimates,
which were current. They counted again 4 to 10 rounds later, once their authors had resumed or left. None had been final, and all counted once at the end.

**Cause.** It is that of [L102](L102-return-erases-unread-upload.md), without an uninstall. The owner's block has another update of the retried sum, which makes that sum void, and only the authors can upload the rest again.
An author that has suspended for the day thus keeps its update out for that long, although `suspend` promises that it counts on another disk.

The guarantees also say that a current estimate has "the peer's own join and every update that it has had before". That holds only for the peer's own updates.

**Why it stays.** It was found after the source was frozen, and no fix was tried. The running peers cannot tell a stopped author from a destroyed one, so the argument and the untried rescue of L102 should apply.

**Test.** `test_a_published_retry_stays_in_the_estimate_when_its_first_owner_returns` in `tests/protocol/test_open_limits.py` is expected to fail if the author has suspended, and passes if it runs.
