# H1161: a seed without a free inode exited when the swarm began to train (fixed)

**Found by.** A tester (a language model), on a real seed with a small tmpfs.

**Cause.** A failed write of the empty file `training.seen` or `member.seen` was a `StorageError`. The restarted seed lacked the stage anyway, and exited again.

**Fix.** It logs the error, states the stage from memory, and retries the write after each batch, like [a document's](H463-full-disk-blocks-documents.md). On the same tmpfs, the seed then kept running.

**Limit.** A seed that restarts before the write has succeeded lacks the stage until a member connects, as it did before.

**Test.** `test_a_seed_that_cannot_create_a_file_keeps_running_and_saves_the_stage_later`.
