# W1270: a leaver's share counts twice if two receivers stop in turn (open)

**Found by.** A tester (a language model) that checked the fix of [W342](W342-remainder-of-a-leaver.md), on real processes. It is a remaining case of that bug, and no regression.

**Symptom.** Three of seven peers left in turn, each while two others were paused. Some of those were then killed. After a 250-fold shrink, the error was 2.6e-3 instead of 1.2e-4.

**Cause.** The first receiver saved the share once it was resumed. The second was killed before its save, and the doubt about the first was lost with it. The third attempt names only the second, so nobody asks the first.

**Fix.** None was tried. An attempt could name all earlier ones, and its receiver would ask them from the latest to the earliest, until one has saved the share.

By reading, a refusal is not binding either: a resumed receiver can answer the query first, and then save the share that was waiting in its socket. In traces the share was first, by as little as 1 ms.

**Test.** `test_a_share_of_a_remainder_counts_once_if_two_receivers_stop_in_turn` in `tests/protocol/test_open_limits.py` is expected to fail.
