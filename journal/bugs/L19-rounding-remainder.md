# L19: a crash lost the rounding remainder of saved steps

**Found by.** A language model's independent check of the clients.

**Symptom.** After 2,000 saved steps and a kill, a value was 0.031 for 0.02.

**Cause.** Steps were rounded to keep the log small, and the remainder was only in memory. Deferred progress was rounded
too.

**Fix.** The trainer rounds nothing.

**Test.** `tests/training/test_random_sequences.py`.

**Rejected.** An exact remainder in the checkpoint is as large as the exact step. A rounded one makes the loss smaller,
but keeps it.

**Cost.** A lone peer with 5M float32 parameters wrote 24.1 MB an update instead of 2.0 MB, over 20 updates with
snapshots. A budget with `disk_bytes` fits fewer updates.
