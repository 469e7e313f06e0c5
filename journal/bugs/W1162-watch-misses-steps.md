# W1162: `watch` missed the steps of a device that also saved plain updates (fixed)

**Found by.** A tester (a language model), from the code. A real peer then showed it.

**Cause.** A device counted as training if the greatest of its labels had grown. Steps and plain updates have separate labels, and after a restart those of plain updates start up to 2^20 above those of steps.

**Fix.** A `DeviceReport` has both ends, and the growth of either counts.

**Test.** `test_a_device_that_alternates_steps_and_plain_updates_is_active_after_each`, with a real peer.

**Cost.** One more integer for each device in the list that `peers` and `watch` read.
