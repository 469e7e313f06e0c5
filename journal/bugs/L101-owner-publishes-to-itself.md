# L101: an uninstall lost an update that its owner had reported as published

**Found by.** A language model's independent check.

**Symptom.** `wait_for_estimate` returned on a stripe's owner, which was then uninstalled. No other peer ever had that stripe of its update.

**Cause.** The owner's own update counted as published when the publish was committed, before any member had it.

**Fix.** It counts once most of the other members have acknowledged that publish. Slow members are left out, since they must not delay a fast one.

**Test.** `test_an_uninstall_loses_no_update_that_its_owner_has_reported_as_published`.

**Cost.** An owner's wait ends one round trip later. Trainers and handovers do not wait for that.

**Later fix.** [Labelled shares](../labelled-shares.md) brought it back. An owner now reports a plain update as published once any neighbor has its block (`engine/own_blocks.py`).
It tracks each such block, since a slow neighbor may never have the latest. It did not wait for a step, or if all its neighbors were in their first download.

**Last fix.** Both exemptions are gone, and so is the counter `blocks_published_alone`, which the simulator's oracle had trusted. Only the sole member waits for no other disk.
"Another disk" has [one definition](L340-leaver-as-second-disk.md). An owner's wait for its own step takes one more round trip, and a founder's wait lasts until a newcomer's first
download has ended. See `tests/protocol/test_own_blocks.py`.
