# W342: a leaver took its rounding remainder with it (one case open)

**Found by.** An independent tester (a language model), with an average far smaller than the updates.

**Symptom.** After one `leave`, the error stayed at 1.6e-3.

**Cause.** An author rounds to a step that suits the tensor's present size, and sends the remainder once the tensor shrinks. A leaver no longer could.
It also took its copy of a rounded block's remainder.

**Fix.** It gives the copy to another neighbor. Its own remainder is 0 exactly where its updates were, so it would show a rare word to whoever got it. But stochastic rounding
adds a uniform dither and rounds to the nearest step, and the remainder is the sum of that dither and that error, each of which is uniform and independent of the value.
The leaver draws such a pair, and two neighbors add one share each to their own remainders. They send them with their next updates, or when the tensor shrinks.

| Rejected | Reason |
|---|---|
| Upload the remainder | Without other authors its block shows it to every peer, and costs each a download. With `hold`, the leave could wait forever. |
| Give it to the successor | That shows which values the leaver has changed. |
| Give each share a label | An entry that two disks may send is in doubt for good, and leaves a stripe on every disk. |

**A lost confirmation** made a share count twice, after a kill or a timeout of the leaver. Both ends now save it (`engine/share_sender.py`): the leaver keeps the share with its receiver until it has an answer, also across
restarts and after a cancelled `leave`, and the receiver remembers the ids of its last 256 shares.

**Still open.** The receiver saves the share, and stops before any confirmation arrives. The leaver gets the same messages if it had stopped before saving, and `leave` cannot wait for one particular peer.
So it gives the share to another, and it counts twice if the first receiver returns. The other guess would lose it in the more common run. The error is at most the remainder of one absent author, and matters only if the tensor then shrinks.
What is below 2^-9 of the step stays on the leaver's disk.

**Check.** A tester (a language model) found a gap: the leaver cannot know the outcome, but it alone decides, so it could list abandoned share ids in its departure, and a receiver could keep each share apart until that departure arrives.
That is untried. It needs a field in every row of the map of joins, and a receiver would hold each share until the departure reaches it, or for good if the leave is cancelled.

**Test.** `tests/engine/test_remainder_handover.py`, in which an update is 100 times the model. `tests/protocol/test_privacy.py` checks that no receiver attributes planted words.
`tests/protocol/test_open_limits.py` loses confirmations, and has the open case. On real processes, a leaver that was killed before the confirmations left an error of 2.5e-2 after a 250-fold shrink, and now 1.2e-4.

**Cost.** One kind of call and three of record. A leaver writes each share twice. A leaver that has rounded anything sends two shares of 8 bits a value, for which a budget keeps 2.1 more bytes a parameter in reserve. One with a single neighbor gives it both, and counts that in `exposed_uploads`; with `hold` it waits.

**A late leave.** On 5bdc1c2c, the fault seed 34001171 is still leaving after 14 rounds of 0.5 s, since one of its two neighbors is silent and too few have saved its shares. It is not traced further.
