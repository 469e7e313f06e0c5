# W126: a wait returned with part of its update after weight had moved

**Found by.** A language model's independent check of the core. Release 0.3 has it too.

**Symptom.** While a peer with half of the weight suspended and resumed, about 1% of the waits returned with 0.5 to 0.83 of whole stripes.

**Cause.** An owner returned part of its sum for weight that it had stopped counting. It counted that weight again before the part had come back.

**Fix.** If the returned parts are for an eighth or more of the weight at the publish, the owner reports the stripe as diluted. Its members'
updates then wait for a complete publish.

**Still open.** On real processes, 3 of 966 waits still returned with 0.83 of a stripe, and none with less. That case is not traced.
A part under an eighth also goes unreported.

**Test.** `test_an_update_is_not_published_while_its_part_for_weight_in_transit_is_returned` in `tests/protocol/test_published_after_faults.py`.
Its case of a light part is expected to fail.

**Cost.** Such a wait takes at least one more round.
