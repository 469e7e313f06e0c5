# H15: a peer that flushes subnormal numbers never mixed

**Found.** In a trial of public bug reports.

**Symptom.** After `torch.set_flush_denormal(True)`, a peer fetched one stripe without end.

**Cause.** Its threads inherited that mode, so a subnormal value became 0 and the digest never matched.

**Fix.** Opening resets the floating-point environment of the peer's own thread, before its worker starts. The application's mode is unchanged. It has run only with glibc.

**Test.** `tests/peer/test_subnormals.py`.
