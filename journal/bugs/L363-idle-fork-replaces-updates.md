# L363: the side of a fork that had added nothing replaced the other (fixed)

**Found by.** Two restore tests, after the fix of [H362](H362-idle-owner-never-absorbs.md).

**Symptom.** Restored snapshots with most of the weight ran behind a partition, and saved nothing. After the heal, the other peers either lost their final updates or never became current.

**Cause.** The restored owner had absorbed its old account, or raised its height with empty blocks. Peers chose by absorption and height, not by content. One with later blocks of the absorbed account could not apply
the absorbing block, and asked for it forever. At an equal height it applied the block to other contents.

**Fix.** A block names the last block of each account that it absorbs, and a mismatch fetches whole accounts. A peer never installs an account in place of one that has all its final entries and more.
It renames its own to a lower id that has absorbed the old one, which then replaces the other side everywhere. All peers with the same block choose the same id, and the owner stays.

**Test.** `tests/protocol/test_forks.py`.

**Cost.** 8 bytes for each absorbed account in a block, and one record type. If both sides have added entries, one still loses them ([L3](L3-copied-disks.md)).
