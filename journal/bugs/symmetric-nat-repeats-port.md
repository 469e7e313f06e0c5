# The lab's symmetric NAT could let a punch through

**Found by.** CI, in `test_every_pair_of_kinds_connects_by_punch_or_relay`.

**Symptom.** A peer behind a shared router punched through to one behind symmetric NAT, which the test expects to fail.

**Cause.** The lab drew each connection's port at random. If a punch draws the port that the relay has observed, it succeeds, as it would on a real router.
That is inferred, since the failed run did not print the observed port. Among 900 connections from one port, 5 to 10 ports repeated, which fits a chance of 1 in 64,512 for each pair.

**Fix.** The router counts its ports, and repeats none within 64,000 connections. The 900 connections then had 900 ports, five times. The test is unchanged.
