# W1: a wait returned without a light peer's update

**Found.** By a language model's independent check of an earlier release.

**Symptom.** With no fault, `wait_for_estimate(mixed_after=)` returned an estimate with none of the update.

**Cause.** While updates kept coming, uploads and publishes were rounded at 1.2 times the RMS of all that was sent together, and gossip stopped at 0.3 of the change. Each counted as whole.

**Fix.** Uploads and publishes always take the step of `agreement_tolerance`, and gossip goes on to it. A sparse change is published even if its RMS is within the tolerance.
In a round with updates, gossip rounds at 1/64 of the distance instead of half. With four groups, its noise had made the values of a light update read 0.67 to 2.03 times their target; they now read 0.97 to 1.01, for 2.3 times the gossip bytes.
Three other things were sized for coarse rounding:

- The limits for a round's uploads and relaying are four times as large. Signed settings cannot be rewritten, so their former defaults stand for the new ones. `coarse_step_ratio` tells such settings from new ones, whose default makes a peer of 0.3 round finely too.
- A budget's reserves are 8 and 16 bytes a parameter, but at most half of the limit, so the minimums stay.
- A member learns its backlog from deliveries. One with eight fine publishes took 80 rounds on the slow link of `test_growth.py`, and the backlog reached 239 shares. A delivery now repeats a stripe only within 16 KiB.

An offer sets the flag by which an owner of 0.3 recognized a handover, so that it rounds that batch finely.

**Test.** `test_a_light_peer_has_its_whole_update_once_that_is_published` in `tests/protocol/test_rounding.py`.

**Failed attempts.** Rounding finely only while a caller waits left 17 of 30 waits short with several groups. Keeping only steps coarse makes training diverge ([W61](W61-training-diverges.md)).

**Cost.** In the simulator, 16 peers sent 2.1 bytes a parameter for a masked step of 0.03 times the model's RMS, and 3.3 for one of its size, against 0.94. Plain steps took 1.5 and 2.7, against 0.46. Perplexity within a budget was not measured again.
