# H40: inherited records grew until `leave` stopped the peer

**Found by.** A language model's independent check of the core under load.

**Symptom.** In a chain of successors, leave number 445 failed to decode its own records, also after a restart.

**Cause.** All inboxes went in one record of at most 4 MiB. Each leave added a former holder to each inbox, and restarted
the retention of each liability.

**Fix.** Inboxes go in batches (H16). A leaver omits the former holders that can lose no fork, and sends each liability's age.

**Test.** `tests/protocol/test_handover_batches.py`: `test_records_neither_grow_nor_become_younger_with_each_leave`.

**Cost.** None. A successor still has every inbox of its predecessors (L2).
