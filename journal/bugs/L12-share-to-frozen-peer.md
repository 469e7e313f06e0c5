# L12: a share for a frozen peer was lost at its next restart

**Found by.** A language model's independent check of the ledger.

**Symptom.** A sum was never credited. The error stayed at 0.11 with every disk intact.

**Cause.** A start replaces a previous incarnation that did nothing, and deleted its inbox too.

**Fix.** The inbox stays, held by the preceding incarnation, so that a fork forfeits it like any older one. Keeping the
idle incarnation in the chain was rejected: its start time would let a backup from 0.3 win against its original.

**Test.** `tests/protocol/test_restarts.py`: `test_a_share_for_a_frozen_incarnation_survives_later_restarts`.

**Cost.** One empty inbox for each such start.
