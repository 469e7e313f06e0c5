# W38: a budget ignored signed settings

**Found by.** A language model's independent check of the network.

**Symptom.** A budget below the minimum for the settings in force opened, and was spent at once. A running budget also kept
its old reserve.

**Cause.** The minimum used the credentials' settings, and the schedule was built once.

**Fix.** Both use the settings in force, and the schedule is rebuilt when they or the schema change.

**Test.** `tests/peer/test_changed_settings.py`.

**Cost.** None.

**Wrong guess.** A later cap on the reserve made the test fail, and I changed the test. An independent check showed that it had
caught a real bug: a budget below its minimum spent its reserve and could not suspend. The cap is fixed and the test restored.
