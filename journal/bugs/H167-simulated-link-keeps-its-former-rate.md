# H167: a simulated link drained its queue at its former rate

**Found by.** A test that failed after an unrelated change, traced by a language model.

**Symptom.** A slow peer stayed alone for 60 rounds after its link had recovered. Before that change, it took 40.

**Cause.** The simulator had booked the link for 59 rounds of control messages at 200 bytes a second, and kept that end time at 250,000.

**Fix.** A change of a host's rate rescales the time for which its link is booked. The product is unchanged.

**Test.** `test_owners_keep_a_bounded_backlog_for_a_member_whose_link_is_slower_than_their_publishes`, which is unchanged.

**Cost.** None.
