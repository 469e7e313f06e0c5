# W364: a change of file metadata looked like a copy (fixed on Linux and Android)

**Found by.** An independent tester (a language model), on real processes.

**Symptom.** After `chown` of its files, a phone took a new id, counted a rollback and dropped its compression remainder.

**Cause.** A file's identity was its inode and its change time, which `chown`, `chmod`, `link` and `setxattr` also set.

**Fix.** The identity file gets 40 KiB of blocks beyond its end, with `fallocate`. No copy has them, overwriting the file frees them, and metadata does not affect them.

| Rejected | Reason |
|---|---|
| Inode and modification time | ext4 reuses inode numbers at once, and `cp -a` restores the time. |
| Inode and birth time | It misses a backup of the same run that is copied over the files, which was detected before. |

**Test.** `test_a_change_of_metadata_keeps_the_id` and `test_a_copy_over_the_same_files_gets_a_new_id` in `tests/core/test_peer_calls.py`.

**Cost.** 40 KiB of space, which is never written. Where such blocks cannot be allocated, as on Apple's systems, the change time still serves, since nothing else was found that an overwrite changes. So it does for a directory that 0.5 opened last.
