# W21: a checkpoint read overtook an update

**Found by.** A language model's independent check of the clients.

**Symptom.** An app that restarted while its peer was paused counted 200 steps twice.

**Cause.** The crashed app's request was saved after the new trainer had read the checkpoint.

**Fix.** A trainer starts a session before that read, and the peer refuses requests of earlier sessions. A trainer that
is still running starts another and retries. Ordering the calls in the peer would miss a request that is still in a
socket.

**Test.** `tests/training/test_failing_calls.py`.
