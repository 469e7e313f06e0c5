# W882: a migrated directory took its own announcement for that of a copy (fixed)

**Found by.** The search over rollouts, in seed 88020.

**Symptom.** A phone that had suspended on 0.4 upgraded, got a new generation, and restarted. Its weight then counted twice, so the swarm had 17 instead of 15, and every estimate was 3% off.

**Cause.** A directory of an earlier generation announces itself before it adds its weight. After the restart, the [check for a copy](L387-copies-of-an-old-directory.md) found that announcement, and dropped the shares that were still open.

**Fix.** A directory records that it has announced itself, and then skips the check. One that 0.5 has migrated has no such record, and skips it if it had saved the announcement before it opened.

**Test.** The rollout `1d0bd08-88020`. It was not repeated on real processes.
