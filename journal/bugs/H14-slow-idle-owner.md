# H14: an idle peer on a slow link stalled its group

**Found by.** A language model's independent check of the network.

**Symptom.** Each update of four fast peers took tens of rounds.

**Cause.** A peer measured its link only by its own uploads. And in a round in which only the upload to the slow owner ended, a fast peer took that duration as its own.

**Fix.** A member uses the fastest of its last uploads to each owner. An owner is slow if its transfers with all fast members were overdue in two rounds of eight.

**Test.** `tests/protocol/test_owner_links.py`.

**Cost.** That verdict expires after 64 rounds, and after twice as many each further time, so such a peer can stall its group again for one transfer.
