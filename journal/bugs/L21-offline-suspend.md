# L21: after a restart, an offline suspend returned with an unpublished update

**Found by.** A language model's independent checks of the ledger, and of the core under load.

**Symptom.** A phone without weight saved an update offline, was opened again, and suspended at once. An uninstall lost the update.

**Cause.** The handover took every update of an earlier run as published.

**Fix.** It reads the disk instead. There is nothing to hand over only if no pending mass or sum exceeds a rounding remainder,
and no channel is open. That also covers other peers' mass, and directories of earlier releases.

**Test.** `test_an_offline_suspend_after_a_restart_waits_only_for_an_unsent_update`.

**Cost.** One pass over the pending mass at each start.
