# H415: one `configure` or `publish` locked budgeted phones out for good

**Found by.** An independent tester (a language model), on real processes.

**Cause.** Pairs and float64 double a budget's minimum. A resumed peer checked that against its saved documents before it connected, so it never received their reversal.

**Fix.** A resumed peer checks its budget against what the application has passed: the `model` argument and the settings in its credentials. It checks against the documents in force only after its first contact.

**Wrong guess.** Dropping the second check. A peer then opened with a budget that was spent at once, and no error named the cause.

**Test.** `test_settings_that_raise_a_budgets_minimum_do_not_keep_a_peer_from_their_reversal`.
