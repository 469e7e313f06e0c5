# W152: a resize of the window drops handed-over metrics (open)

**Found by.** A language model's independent check of the fixes for W47 and W48.

**Symptom.** Two of five peers stopped, and `metrics_window_s` then changed. The window's mean was 1 for 5. Release 0.3
reported no value.

**Cause.** Handed-over mass stays under the window's former end, for which no peer closes a window.

**Fix.** Not attempted. The mass of the open window should move to its new end.

**Test.** `tests/fleet/test_metrics_resizing.py`, expected to fail.

**Cost.** None.
