# H17: an update stayed in doubt after a switch to pairs

**Found by.** A language model's independent check of the operator's tools.

**Symptom.** The wait timed out after the owner had returned.

**Cause.** Only the mixer of groups ended doubts.

**Fix.** In pairs, a doubt ends once its holder, or that peer's successor, acknowledges a share.

**Test.** `tests/protocol/test_doubt_release.py`: `test_a_doubt_ends_in_pairs_once_its_owner_has_returned`.

**Cost.** One empty share for each holder.
