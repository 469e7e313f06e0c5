# L4: power loss could leave a directory that did not open

**Found by.** An earlier check by a language model. The docs stated it as a limit.

**Symptom.** An unsynced frame was refused as corrupt if it lost a sector with exactly one nonzero byte, or if the file system filled a sector with other data.
Zeroed bytes in the last synced batch were dropped as a torn write.

**Cause.** The synced size became durable only with the next sync, so recovery had to infer from the damage whether a frame had been acknowledged.

**Fix.** The header is synced before any acknowledgment, and a flag in it says so. All damage below the synced size is reported, and any damaged frame above it is dropped.
A file without the flag is read by the former rule, once.

A first fix synced a payload with such a sector before its header. It covered only the first case, and is removed.

**Test.** `tests/storage/test_torn_sectors.py`.

**Cost.** Two syncs for each batch instead of one. The median for a 2 kB batch rose from 0.30 to 0.53 ms, in 300 of each on a busy machine.
