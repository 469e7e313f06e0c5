# H85: a successor did not answer for a former owner

**Found by.** A language model's independent check of the core. Release 0.3 does not have it.

**Symptom.** An update stayed in doubt for good, although every peer ran and the estimate had it.

**Cause.** The member asked the holder of the owner's last inbox. That peer answered only if it had the first one, which an earlier suspend
had passed to another disk.

**Fix.** A `ReleaseRequest` names the inbox that led the member to its receiver. The member follows any number of successors.

**Test.** `test_a_successor_answers_for_an_owner_whose_first_inbox_is_elsewhere` in `tests/protocol/test_inherited_doubts.py`.

**Cost.** One field.
