# L17: Lightning saved nothing with an unwrapped optimizer

**Found by.** A language model's independent check of the clients, and a trial of public bug reports.

**Symptom.** 100 manual steps with `use_pl_optimizer=False` saved an update of 0.

**Cause.** The callback stepped only when `global_step` changed, and L15 then merged the pauses around all training.

**Fix.** Under manual optimization, a batch is also a step if an optimizer of the module has stepped or the parameters
have changed.

**Test.** `tests/training/test_callback_accounting.py`.
