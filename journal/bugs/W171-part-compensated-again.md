# W171: a collector compensated the parts of restarted members twice, or not at all

**Found by.** A language model's independent check of the fix for [W100](W100-compensation-absent.md), which caused it.

**Symptom.** Each member that suspended and resumed after a recovery added its part again, up to 1.83 times. A killed member's part counted
twice if the collector was uninstalled before the owner returned. A killed collector lost its own part.

**Cause.** The collector compensated the part of any member with a new incarnation, and took an earlier handover as proof that the member had not.

**Fix.** A restarted member gets the sum again and compensates its own part, unless its disk shows that it may have. Other members
send the sum to a restarted collector.

**Test.** `test_members_that_suspend_and_resume_after_a_recovery_add_no_part_again` and
`test_a_member_that_is_killed_during_the_delay_compensates_its_own_part`.

**Cost.** Three more members keep each recovered sum in memory.
