# W65: opening returned before a running seed was dialed

**Found by.** A language model's independent test under load.

**Symptom.** In pairs, with 2 of 4 seeds down, 16 of 24 new peers opened with no copy of their join, and a wrong schema
was accepted.

**Cause.** A new peer in pairs dialed one seed, and in groups four. The first contact ended when those had failed.

**Fix.** Pairs dial four too. While every dial of the run has failed, the peer goes on to the other seeds.

**Test.** `tests/protocol/test_join_copies.py`.

**Cost.** Up to three more dials when a peer joins in pairs.
