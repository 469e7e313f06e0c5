# H772: a trainer with only a slow uplink slowed the others

**Found by.** An independent tester (a language model), on real processes behind a kernel token bucket.

**Symptom.** One of 13 trainers sent at 64 kbit/s and received at 20 Mbit/s, with 131,072 parameters and 5 s rounds. The others saved 0.70 and 0.50 steps a round in two runs of 20 rounds, and 1.00 beside a fast link.

| Cause | Fix |
|---|---|
| Its uploads of 31 kB are inline, and only chunked payloads measured the upload direction. | The caller reports an inline reply that takes a tenth of a round, also while it is arriving or when it cancels the call. A callee that may be slow asks for a report of each, which ends a wrong limit. |
| Its requests waited behind its uploads, so its downloads seemed slow. When they became fast, it took that for another network, and dropped the upload's limit too. | A limit that a transfer has confirmed within 3 rounds stays. |
| Four uploads shared the link, so one TLS record took longer than the timeout, and the connection counted as silent. | Input that has completed no record for a while counts as progress. |

With only the first fix, the limit came and went in three runs of four. With all three, it stayed, and the others made 1.00 from round 6 to the end of a run of 18.

**What remains.** The first upload on such a link stopped the others for 5 rounds, in a run in which that peer also owned a stripe ([H14](H14-slow-idle-owner.md)), and for 4 in one in which it did not.

**Test.** `tests/rpc/test_slow_uplink.py`, the last test of `tests/protocol/test_slow_links.py`, and `test_a_tls_record_that_is_still_arriving_counts_as_progress` in `tests/network/test_transport.py`.

**Cost.** Two small messages for each slow inline reply, and a field in `CallReply`.
