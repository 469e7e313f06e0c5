# L492: a Lightning module's own swap was still submitted after `max_time`

**Found by.** An independent tester (a language model), on real processes, while it checked [L413](L413-lightning-submits-moving-average.md).

**Symptom.** A module swapped its moving average in during `on_validation_model_eval`. Another peer's published step fell from 0.5 to 0.27.

**Cause.** The pause began in the first callback's `on_validation_start`, and Lightning calls that hook of the module earlier.

**Fix.** During `fit()`, the callback wraps `run` of the validation loop, and pauses there.

**Rejected.** A last callback that reads `should_stop` after the timer. It would miss a `val_check_interval` that is a duration.

**Test.** `test_a_swap_for_the_validation_after_a_late_stop_is_not_submitted`.

**Cost.** The callback depends on `fit_loop.epoch_loop.val_loop`, which Lightning does not document.
