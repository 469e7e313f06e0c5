# L100: a member that was absent for 60 rounds never recovered its update

**Found by.** A language model's independent check of the fix for [L1](L1-lost-owner.md).

**Symptom.** An owner was uninstalled while a member was paused or cut off for 70 rounds. That member's update was lost.

**Cause.** The other members forgot their decision after 60 rounds, and a member that was cut off forgot its shares.

**Fix.** After 60 rounds a peer only stops dialing. It keeps its last 16 recoveries while it runs, and goes on with any neighbor that connects.

**Test.** `test_a_member_that_misses_the_recovery_takes_part_when_it_returns` and `test_members_without_flows_vote_for_a_member_that_was_paused`.

**Cost.** A collector keeps the sums of up to 16 recoveries in memory.
