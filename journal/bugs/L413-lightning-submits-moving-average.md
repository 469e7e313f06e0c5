# L413: a Lightning run that ended by `max_time` submitted its moving average

**Found by.** An independent tester (a language model), on real processes.

**Cause.** The callback predicted from `should_stop` whether a validation follows the batch, but the timer sets that later. A callback that was listed earlier then swapped the weights before the pause began.

**Fix.** During `fit()`, a small callback that begins the pause is first in the trainer's list. That was too late for the module's own hooks ([L492](L492-lightning-module-hook.md)).

**Test.** `test_a_swap_for_the_validation_after_a_late_stop_is_not_submitted`.
