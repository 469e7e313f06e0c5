# W342: a leaver took its rounding remainder with it (narrowed)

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

**A receiver that stops between its save and the confirmation.** The leaver gets the same messages if it had stopped before saving, and `leave` cannot wait for one particular peer. So it gave the share to another, and it counted twice if the first receiver returned.
The second attempt now names the first (`ShareDoubt`). Its receiver keeps a copy of the share, asks the first receiver once the two are connected, and subtracts the share if that has saved it too.

A tester (a language model) had proposed to list abandoned share ids in the departure instead. That needs a field in every row of the map of joins, and every receiver would hold every share until the departure arrives.

**Still open.** The share counts twice if the leave is cancelled or its process restarts before the second attempt, if the two receivers never connect, as is likely in a large swarm, if the second leaves or gets another doubt first, or after [a third attempt](W1270-third-receiver-of-a-share.md).
The error is at most the remainder of one absent author, and matters only if the tensor then shrinks. What is below 2^-9 of the step stays on the leaver's disk.

**Test.** `tests/engine/test_remainder_handover.py`, in which an update is 100 times the model. `tests/protocol/test_privacy.py` checks that no receiver attributes planted words.
`tests/protocol/test_open_limits.py` loses confirmations, and has the open case of a cancelled leave. On real processes, a leaver that was killed before the confirmations left an error of 2.5e-2 after a 250-fold shrink, and now 1.2e-4.

**Cost.** One kind of call and three of record. A leaver writes each share twice. A second receiver keeps one share, of a byte a value, until it has asked the first, a later doubt replaces it, or a generation begins. A leaver that has rounded anything sends two shares of 8 bits a value, for which a budget keeps 2.1 more bytes a parameter in reserve. One with a single neighbor gives it both, and counts that in `exposed_uploads`; with `hold` it waits.

**A late leave.** In the fault seed 34001171, a leaver waited over 14 rounds of 0.5 s for an uninstalled receiver. That peer had timed out once before, and reconnected. Such a run has [a longer timeout](H195-late-replies.md), 12 s instead of 2 s,
until it answers a request, and 3 s of reports had included none. It now gets a ping at its first report. A ping right after the handshake was tried first: its answer preceded reports that were 11 s late, and convergence took 24 to 32 rounds instead of about 7 in 3 of 12 simulations. See `test_a_leaver_waits_one_timeout_for_a_vanished_receiver_that_had_timed_out_before`.
