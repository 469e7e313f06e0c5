# L465: publishing on each side of a split signed two generations

**Found by.** A review by a language model.

**Symptom.** Each `publish --socket` signed the next number. The first peer to change sides would then make the side with the lower one drop its training since the publish.

**Cause.** Signing the same model again is how an operator rolls back a second time.

**Fix.** If the peer has recently met another protocol version, and lacks the last generation, and that has the same model, `publish` installs that one and says so.
It was run against peers of ab2b2f82 and 1d0bd08.

**Limits.** A released `publish` cannot be changed, and signs a new number if it runs second. An upgraded peer that has met no other version for 64 rounds does not know of the split ([L1220](L1220-second-generation-on-an-old-host.md)).

**Test.** `test_publishing_on_each_side_of_a_split_signs_one_generation`.

**Cost.** None.
