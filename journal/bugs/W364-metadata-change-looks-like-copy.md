# W364: a change of file metadata looked like a copy (fixed; not run on Apple's systems)

**Found by.** An independent tester (a language model), on real processes.

**Symptom.** After `chown` of its files, a phone took a new id, counted a rollback and dropped its compression remainder.

**Cause.** A file's identity was its inode and its change time, which `chown`, `chmod`, `link` and `setxattr` also set.

**Fix.** The identity file gets 40 KiB of blocks beyond its end, with `fallocate`. No copy has them, overwriting the file frees them, and metadata does not affect them.
Apple's systems have no `fallocate`, but `getattrlist` returns `ATTR_CMN_GEN_COUNT`, which by its manual counts the changes of a file's data alone. A file there is the original if its inode is unchanged, and either that count or its change time.
We had no such machine. With either value sufficing, a count that changes unexpectedly causes no alarm that the change time alone did not.

| Rejected | Reason |
|---|---|
| Inode and modification time | ext4 reuses inode numbers at once, and `cp -a` restores the time. |
| Inode and birth time | It misses a backup of the same run that is copied over the files, which was detected before. |

**Test.** `test_a_change_of_metadata_keeps_the_id` and `test_a_copy_over_the_same_files_gets_a_new_id` in `tests/core/test_peer_calls.py`, which also runs peers on a mock of Apple's C library.

**Cost.** 40 KiB of space, which is never written. On a file system with neither, and for a directory that 0.5 opened last, the change time still serves: a `chown` and an overwrite with equal content there leave the same file.
