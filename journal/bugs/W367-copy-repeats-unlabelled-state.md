# W367: both copies of a directory sent its rounding remainder (fixed, with two related limits)

**Found by.** A review by a language model.

**Symptom.** A remainder counted twice after a copy.

**Cause.** It has no label, and enters the next entry of whichever disk has it.

**Fix.** A directory drops it when it turns out to be a copy, as it does the remainder of compressed steps.

**Test.** `test_only_the_original_keeps_the_rounding_remainder` in `tests/protocol/test_moved_directories.py`.

**Cost.** A moved directory loses one remainder, as an uninstalled phone does.

**Still open.** Neither was attempted, and neither has a test.

- A copy that is taken between the write and the sync of several updates has one entry with all of them. If a power failure then takes two or more from the original, the earlier pending updates count twice.
  The entry has only their sum. The store knows which records were unsynced, so the copy could seal before those.
- A snapshot of a process's memory that is resumed twice is not noticed. Both have the same state, random numbers and files, so each sees only a pause.
