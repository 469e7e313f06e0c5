# L153: `load_mixed_estimate` restarted an optimizer's iterate

**Found by.** A language model's independent check of the clients.

**Symptom.** With a schedule-free optimizer and a call on the module in training every 20 steps, the loss was 1.46 instead of 0.25. It came from the fix for W113.

**Cause.** The estimate equaled a snapshot, so the load counted as a return to it, although it takes back no step.

**Fix.** That load keeps each copy's offset.

**Test.** `test_loading_the_estimate_into_the_module_in_training_keeps_the_lead`.

**Cost.** None.
