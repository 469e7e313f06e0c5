# H931: a phone with a pending step waited two rounds of a former, longer period (fixed)

**Found by.** An independent tester (a language model), on real processes. 0.5 did not have it.

**Symptom.** `configure` shortened the round from 30 s to 0.5 s while a phone with a pending step slept. After its start, that phone published no step for over 50 rounds, and its wait timed out.

**Cause.** A peer that starts with a pending step waits two rounds before it offers it. The deadline was computed from the saved period, and outlasts new settings so that they do not repeat the wait.

**Fix.** New settings move the deadline to at most two of their rounds ahead.

**Cost.** None.

**Test.** `test_a_pending_step_waits_for_no_rounds_of_a_former_longer_period`.
