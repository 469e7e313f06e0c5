# L131: an owner that has used up its budget cancels the recovery of its sums

**Found by.** A language model's independent check.

**Symptom.** An owner became dormant with another peer's update in its sum. The update was in no estimate until it resumed, and an uninstall lost it.

**Cause.** A peer that disconnects without finishing its handover still sent a `DepartureNotice`. Its neighbors took its sums for passed on.

**Fix.** The notice says whether such a peer still has a sum, an open share, or the inbox for uploads in flight. Its neighbors then recover its sums, as after a kill.
Sending no notice worked too, but delays the peer's removal from its group. Seed 32 of the fault search then ran into H63.

**Test.** `test_the_sums_of_an_owner_that_has_used_up_its_budget_are_recovered`.

**Cost.** One field of `DepartureNotice`.
