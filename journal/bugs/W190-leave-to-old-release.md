# W190: `leave` gave provisional mass to a 0.3 successor

**Found by.** A language model's independent check of the operator's tools.

**Symptom.** An update that had been published with provisional weight entered the estimate again, which rose from 3 to between 3.67 and 5.67.

**Cause.** Only `suspend` checked that its successor has `PROVISIONAL_HANDOVER`. Also, under a 0.3 coordinator, the heir took its group's provisional weight for weight that had returned.

**Fix.** A leave first passes that mass to a peer with the feature, by the same code as a suspend, and otherwise times out with that reason.
`mixing/member/weight_return.py` no longer takes a 0.3 coordinator's figures for returned weight.

**Test.** `test_a_leave_passes_no_provisional_mass_to_a_peer_without_the_feature`.

**Cost.** A leave with provisional updates needs one more delivery, and a 0.4 peer in reach.
