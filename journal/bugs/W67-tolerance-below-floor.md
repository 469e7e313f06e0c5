# W67: an `agreement_tolerance` below 2^-21 was ignored

**Found by.** A language model's independent test under load.

**Symptom.** With 1e-9, the error stayed at 4.7e-7.

**Cause.** Sketches cannot resolve a smaller difference, and the setting was raised to that floor silently.

**Fix.** The authority refuses to sign it, and names the floor. Settings that are already signed open, and keep the
floor.

**Test.** `tests/cli/test_refused_operator_input.py`.

**Cost.** A swarm with such a value must raise it at its next `configure`.
