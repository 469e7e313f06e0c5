# L142: in pairs, stale phones with provisional weight erased later training

**Found by.** A language model's independent check of the rebase.

**Symptom.** Two phones were killed during an outage and returned after it. The training since then fell from 20 to 13.4.

**Cause.** A stale peer dropped its provisional weight only while it had no connection, but a restarted one mixes only once it has some. That weight absorbed the later training as provisional mass, which was then cancelled.

**Fix.** It also drops it when a partner holds ordinary weight with more training, and so takes that partner's estimate.

**Test.** `test_stale_phones_with_provisional_mass_erase_no_later_training_in_pairs`.

**Cost.** None.
