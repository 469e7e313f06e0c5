# W15: the rebase was skipped

**Found by.** A language model's independent check of the clients.

**Symptom.** The estimate fell from 20 to 13.7 under `max_update_norm`, after an early unplug, or when the peer
restarted under its `Client`. A trainer that attached late (W11) did the same.

**Cause.** The rebase was an ordinary update, from an estimate that only the trainer's memory held.

**Fix.** The rule in [L8](L8-oldest-phone-first.md). The choice to rebase is on the peer's disk, and the next trainer
reads the receipt. A peer that has never had a trainer keeps a possible rebase in memory for K rounds.

**Test.** `tests/training/test_rebase.py`.
