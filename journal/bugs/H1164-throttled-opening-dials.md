# H1164: each opening on a spent budget exchanged 3 kB (fixed)

**Found by.** A tester (a language model), with a proxy that counted a real phone's bytes.

**Cause.** The core dials when it is created, and gets the throttle in its first batch. That batch thus had both the dial and its close, and the transport completes a handshake to send the queued frames before it closes.

**Fix.** The driver starts no dial for a dormant peer. On real processes, an opening then sent and received 0 bytes instead of 1,500 and 1,255.

**Test.** `test_a_dormant_peer_with_nothing_to_hand_over_opens_without_traffic`.

**Cost.** None.
