# W39: two generations with one number mixed

**Found by.** A language model's independent check of the operator's tools.

**Symptom.** After the authority and a seed were restored, `publish` succeeded, and all peers stayed current on the poisoned
model. If the phones had a higher number, the seed took their older generation. Settings collided in the same way.

**Cause.** Peers compared only numbers.

**Fix.** Digests tell two documents of one number apart, also if their models are equal. Signing times show that a lower
number is the later decision. Such peers refuse each other and name the number to publish. Settings follow the same rule.

Rejected: timestamps as numbers break programs that expect generation 1. Letting the later generation win under the same
number leaves receipts and trainers unable to see the switch.

**Test.** `tests/peer/test_restored_authority.py`: `test_generations_of_two_copies_do_not_mix_or_replace_the_later_one` and
the two tests after it.

**Cost.** The two sides do not mix until the operator signs a higher number. Signing times have a resolution of one second,
and one that is over an hour ahead of a peer's clock is ignored.

A peer of release 0.3 sends no digests, so it still mixes with another generation of its number.
Only its upgrade can end that: two such peers decide by the number alone, whatever newer peers send them.

**Later fix.** It cannot occur with [labelled shares](../labelled-shares.md). Peers of 0.3 cannot connect, so its test is deleted.
