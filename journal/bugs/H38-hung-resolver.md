# H38: a hung lookup blocked results and exits

**Found by.** A language model's independent check of the network.

**Symptom.** With silent name servers, `fetch_estimate(timeout_s=12)` returned after 28 s, and a peer exited 26 s after
SIGTERM.

**Cause.** `asyncio.run` joins the executor's threads.

**Fix.** As for [H20](H20-resolver-after-main-thread.md).

**Test.** `tests/peer/test_seed_names.py`.

**Cost.** None.
