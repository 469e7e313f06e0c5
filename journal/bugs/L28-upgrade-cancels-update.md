# L28: after an upgrade, a rebase cancelled an unmixed update

**Found by.** A language model's independent check of the operator's tools.

**Symptom.** A trainer on a directory of 0.1 ended at 4.33 for 11.

**Cause.** The migration counts the last run as downtime, so the peer seems stale, and its estimate has its own updates.

**Fix.** The rule in [L8](L8-oldest-phone-first.md). Without later training no peer has a lead. With it, a peer whose
updates count in no distance moves no value back toward its first model. The migrated peer still counts as stale.

**Test.** `tests/training/test_rebase.py`.

**Cost.** That first rebase cancels less of the pull.
