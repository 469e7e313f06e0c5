# H64: a suspend leaves other peers' updates in doubt

**Found by.** A language model's independent check of the core. Release 0.3 has it too.

**Symptom.** After 60 peers joined and suspended within about a round each, every running peer had 4 to 19 of about 360 updates in doubt. Waits for them timed out, although the estimate was right.

**Cause.** By reading: a former owner exits before it has answered each `ReleaseRequest`, since `IdleReply.is_idle` ignores open doubts.

**Fix.** Open, with no test.
