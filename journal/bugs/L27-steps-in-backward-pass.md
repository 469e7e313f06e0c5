# L27: transformers lost steps taken in the backward pass

**Found by.** A language model's independent check of the clients.

**Symptom.** With a layer-wise optimizer, the first step of each epoch was dropped.

**Cause.** The callback's pause ended in `on_pre_optimizer_step`, after the backward pass.

**Fix.** It ends in `on_step_begin`, after the callback has put a schedule-free optimizer into training mode.

**Test.** `tests/training/test_callback_accounting.py`.
