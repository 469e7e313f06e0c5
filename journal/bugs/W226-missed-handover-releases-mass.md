# W226: a phone took a suspended newcomer's weight for the missing weight

**Found by.** A language model's independent check of the core under load.

**Symptom.** A phone with provisional mass was closed while a new phone adopted and suspended. On its return, an update of size 1 counted 1.64 times.

**Cause.** It counted only the handovers that it had seen.

**Fix.** The first distance report on a connection lists the handovers that its sender has counted. Weight that a killed newcomer leaves behind is still mistaken (W81).

**Test.** `test_a_phone_that_has_missed_the_suspend_of_a_new_peer_releases_no_mass`.

**Cost.** Up to 256 ids and weights on each new connection of a peer with provisional mass.
