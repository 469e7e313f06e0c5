# W48: the first window after new settings was wrong or missing

**Found by.** A language model's independent check of the operator's tools.

**Symptom.** A window claimed 40 rounds and had the values of 12.

**Cause.** A window's rounds and the schedule of those that were mixing were derived from the present settings alone.

**Fix.** The open window keeps its start, and `round_count` is its true length. Mass mixes only with that of the same
rounds. Windows that are mixing start their schedule again. The start is also converted to a new round period.

**Test.** `tests/fleet/test_metrics_resizing.py`.

**Cost.** Two windows appear later. A peer that started within the open window is left out of that one window.
