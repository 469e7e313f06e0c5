# H64: a suspend left other peers' updates in doubt

**Found by.** A language model's independent check of the core. Release 0.3 has it too.

**Symptom.** After 60 peers joined and suspended within about a round each, every running peer had 4 to 19 of about 360 updates in doubt. Waits for them timed out, although the estimate was right.

**Cause.** Only a doubt's holder can end it, and the holder had suspended in one of three states.

1. It had answered, but the member kept the answer only in memory, and discarded it at the next change of owner.
2. The member had yet to ask, and had told the holder that it was idle.
3. Another former owner named it as the receiver of a forwarded sum, after it had gone.

**Fix.** The answer is saved. A member is not idle towards a holder, which therefore names a successor. That successor answers
for any incarnation whose inbox it has; it had answered only for a peer that never restarted. A peer that has passed on its last sum tells its partners,
which then name its receivers instead. A partner that is not connected at that time still names the suspended peer.

**Test.** `tests/protocol/test_doubts_after_suspend.py`. Its schedule left doubts with 12 of 24 seeds before, and with none of 28 after.

**Cost.** One small message to each partner when a peer ceases to be an owner.
