# P5: a restored authority revoked nothing, and readmitted devices

**Found by.** A language model's independent check of the operator's tools.

**Symptom.** `revoke --socket` from a swarm directory two revocations old reported success, and the device kept mixing. Two
revocations later its list overtook the fleet's, and a stolen device could export the model.

**Cause.** A list replaced every list with a lower number, and was ignored otherwise. Numbers do not order the lists of two
copies of a directory. A backup also lacks the serial numbers of later renewals.

**Fix.** A peer keeps each list that has an entry which no newer one has, and inventories carry digests so that these spread.
A list also has a hash of each device's name. Reporting the lower number as an error was rejected: it does not help if the
peer was restored too.

A device that was revoked by release 0.3 has no name entry until `revoke` is repeated for it. A device that was first
enrolled after the backup must be enrolled again in the restored directory before it can be revoked.

**Test.** `tests/peer/test_restored_authority.py`: `test_revocations_of_both_copies_spread_and_persist`,
`test_a_revocation_covers_a_certificate_that_was_issued_after_the_backup`.

**Cost.** 8 to 10 bytes a document in each inventory. A device takes two entries, so by their size a list of 1 MiB holds
about 14,000 devices instead of 28,000.
