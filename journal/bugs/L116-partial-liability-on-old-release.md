# L116: a 0.3 successor wrote off the shares for an honest, suspended peer

**Found by.** A language model's independent check of the operator's tools.

**Symptom.** A phone was killed, restarted and suspended. After its next ten starts, its 0.3 successor subtracted the shares that it had credited for the phone.

**Cause.** The fix for L11 sent a partial liability to any successor. Release 0.3 takes every liability for a leaver's, and that peer's later starts for a fork (L7).

**Fix.** Only a peer with the feature `PARTIAL_LIABILITY` gets one, and a suspend prefers such a successor. With any other, a suspend keeps the inboxes
that need one, as 0.3 does. A leave passes them without it, so a share for them can count twice if that suspended peer was a copy.

**Test.** `test_a_successor_without_the_feature_gets_no_partial_liability`. The next test, of the inbox that stays, is expected to fail.

**Cost.** One feature bit.
