# H120: a published update stayed in doubt with a lost or restored owner

**Found by.** A review of the fix for [L1](L1-lost-owner.md).

**Symptom.** An owner was uninstalled or restored between a publish and its report. The members had the update, but every wait for it timed out.

**Cause.** A recovery ended only the doubts about uploads that it had compensated, and nobody answers for a restored owner's former id.

**Fix.** A recovery also ends the doubts about the uploads that its checkpoint includes.

**Test.** `test_the_doubt_about_a_delivered_publish_ends_although_its_report_was_lost`.

**Cost.** None.
