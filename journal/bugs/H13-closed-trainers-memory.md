# H13: closed trainers kept their memory

**Found by.** A language model's independent check of the clients.

**Symptom.** Each session kept 120 MB until a full garbage collection.

**Cause.** The trainer, its monitor and the core were in reference cycles, and so were the exceptions of calls, whose
tracebacks held the caller.

**Fix.** The trainer has no cycle, `Peer` raises a copy of an error, and a stopped core drops its arrays. Resident
memory stayed at 77 to 85 MB over 12 sessions.

**Test.** `tests/training/test_failing_calls.py`.
