# W2: an upload to a clone was reported as published

**Found by.** The fault search, seed 810188.

**Symptom.** A member reported an update as published while a rolled-back clone held one stripe of it.

**Cause.** A doubt names a peer id, so the original answered for its clone. The clone itself answered as soon as its
rollback had made the sum pending.

**Fix.** A member moves the doubt to the incarnation that got the upload if the holder's lineage lacks it. A peer that
has rolled back answers only after uploading those stripes. This is one case of W2: the incarnation is not saved, and
the other cases remain.

**Test.** That seed in `tests/protocol/test_publication.py`.
