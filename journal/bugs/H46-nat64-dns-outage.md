# H46: behind NAT64, a DNS outage stopped all dials

**Found by.** A language model's independent check of the operator's tools.

**Symptom.** A phone with no IPv4 route could not reconnect to an IPv4 seed for as long as DNS did not answer.

**Cause.** Each dial looked up the NAT64 prefix anew.

**Fix.** The process keeps the last answer, and uses it if the lookup fails or takes over 0.25 s. A process that starts
during the outage still has no prefix.

**Test.** `test_the_last_nat64_prefix_is_used_during_a_dns_outage`.

**Cost.** After a move to a network with another prefix and a slow resolver, dials fail until its first answer.
