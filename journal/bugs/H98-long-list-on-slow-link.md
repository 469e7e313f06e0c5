# H98: a revoked device on a slow link was never told

**Found by.** A language model's independent check of the operator's tools. Release 0.3 did not have it.

**Symptom.** With a list of 973 kB and 2 Mbit/s, the device kept taking updates, and redialed without end.

**Cause.** The list is sent on a connection that is closing, which was cut after 2 s.

**Fix.** That connection stays for as long as the list takes at 64 kbit/s, or until the device closes it. The receiver also
timed out while it waited for a Hello, so a list given to a peer that it revokes reached nobody. An arriving message now counts as progress.

The same check found that a backup cannot revoke a device that it does not know. That refusal also catches a mistyped name, so it stays, and now names the remedy.

**Test.** `test_a_revoked_peer_receives_a_long_list_over_a_slow_link`, `test_a_message_that_arrives_before_a_hello_keeps_its_connection`, `test_a_backup_revokes_a_later_device_after_enrolling_its_name`.

**Cost.** A revoked device that does not read holds a socket for up to 133 s instead of 2.
