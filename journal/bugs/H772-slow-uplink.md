# H772: a trainer with only a slow uplink slows the others (open)

**Found by.** An independent tester (a language model), on real processes behind a kernel token bucket.

**Symptom.** One of 13 trainers sent at 64 kbit/s and received at 20 Mbit/s, with 131,072 parameters and 5 s rounds. The others saved 0.70 and 0.50 steps a round in two runs of 20 rounds, and 1.00 beside a fast link.
Each run had 10 dropped stragglers and 12 or 14 failed batches, and that trainer published one step.

**Cause.** Not fully traced. Its uploads of 31 kB are inline, and only chunked payloads measure the upload direction. It was a leaf only for a part of each run, and kept uploading in the fast trainers' batches, which waited for it.

**Left to try.** The caller of an inline reply knows its rate, and could report it to the callee, as it does for a chunked one. The simulator has no asymmetric link, so it cannot show the delay.

**Test.** The inline case of `tests/rpc/test_slow_uplink.py` is an expected failure.
