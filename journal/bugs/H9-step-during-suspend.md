# H9: step raised while another caller suspended the peer

**Found by.** An earlier independent check by a language model.

**Symptom.** `step()` raised `PeerStateError`.

**Cause.** The trainer tolerated only an unavailable peer.

**Fix.** It treats that refusal in the same way, and retries the update.

**Test.** `tests/training/test_failing_calls.py`.
