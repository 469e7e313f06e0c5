# W36: a phone that moved behind an IPv6 firewall stayed `public`

**Found by.** A language model's independent check of the network.

**Symptom.** It still owned stripes 60 rounds later.

**Cause.** Observed IPv6 addresses were ignored.

**Fix.** The observed host is tracked for each address family.

**Test.** `tests/protocol/test_seed_retries.py`.

**Cost.** None.

An independent check found that a move from IPv4 to IPv6 was still missed. A new address family now causes a dial-back too.
