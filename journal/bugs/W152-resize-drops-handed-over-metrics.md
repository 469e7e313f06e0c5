# W152: a resize of the window drops handed-over metrics

**Found by.** A language model's independent check of the fixes for W47 and W48.

**Symptom.** Two of five peers stopped, and `metrics_window_s` then changed. The window's mean was 1 for 5. Release 0.3
reported no value.

**Cause.** Handed-over mass stays under the window's former end, for which no peer closes a window.

**Fix.** Handed-over values whose rounds overlap the holder's open window move to that window's end, both when they arrive and at a resize.

**Test.** `tests/fleet/test_metrics_resizing.py`.

**Cost.** None.
