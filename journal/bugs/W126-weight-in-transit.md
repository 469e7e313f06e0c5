# W126: a wait returned with part of its update after weight had moved

**Found by.** A language model's independent check of the core. Release 0.3 has it too.

**Symptom.** While a peer with half of the weight suspended and resumed, about 1% of the waits returned with 0.5 to 0.83 of whole stripes.

**Cause.** 1. An owner returned part of its sum for weight that it had stopped counting. It counted that weight again before the part had come back.
2. Weight that crosses a publish leaves opposite corrections on two members, and the next publish had only the negative one.
3. Members served such a publish before the owner's report of it arrived.

**Fix.** `owner/dilution.py` detects such a publish, and the owner reports it first. Earlier updates then wait for a complete publish.
A forwarded sum counts as a pending correction, and a handover stays in its group while it delivers one.

A first fix covered only the first cause, for an eighth of the weight or more, and left 3 of 966 waits with 0.83 of a stripe.
Relying on the members' flags alone failed in 4 of 80 simulated runs, since a flag can arrive after the publish.

**Still open.** A member reports no correction for under 1/128 of its group's weight.

**Test.** `test_an_update_is_not_published_while_its_part_for_weight_in_transit_is_returned` and
`test_an_update_is_not_published_while_the_sum_has_one_of_two_opposite_corrections`.

**Cost.** Such a wait takes at least one more round, and each member gets one more report. Gossip waits until a forwarded sum has arrived.
