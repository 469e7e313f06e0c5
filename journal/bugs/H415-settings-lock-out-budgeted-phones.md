# H415: one `configure` or `publish` locked budgeted phones out for good

**Found by.** An independent tester (a language model), on real processes.

**Cause.** Pairs and float64 double a budget's minimum. A resumed peer checked that against its saved documents before it connected, so it never received their reversal.

**Fix.** A resumed peer checks its budget against what the application has passed: the `model` argument and the settings in its credentials. A running peer already tolerated a budget below its minimum.

**Test.** `test_settings_that_raise_a_budgets_minimum_do_not_keep_a_peer_from_their_reversal`.
