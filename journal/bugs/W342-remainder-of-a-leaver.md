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

**Still open.** A share has no label, so it counts twice if the receiver has saved it and the leaver never gets the confirmation. That error is at most the remainder of one absent author, and matters only
if the tensor then shrinks. Subtracting before the send would lose a share whenever its receiver has just vanished, which is more common. An exact handover needs saved state on both ends, and
still has to guess once the receiver is gone. What is below 2^-9 of the step stays on the leaver's disk.

**Test.** `tests/engine/test_remainder_handover.py`, in which an update is 100 times the model. `tests/protocol/test_privacy.py` checks that no receiver attributes planted words.
`tests/protocol/test_open_limits.py` has the open case.

**Cost.** One kind of call and one of record. A leaver that has rounded anything sends two shares of 8 bits a value, for which a budget keeps 2.1 more bytes a parameter in reserve. One with a single neighbor gives it both, and counts that in `exposed_uploads`; with `hold` it waits.
