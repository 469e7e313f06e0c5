# H3: suspend and leave overrun on full links

**Found by.** The fault search.

**Symptom.** A handover exceeds six rounds, and so times out. The peer keeps running, and no mass is lost.

**Cause.** Traced only for full links. With one stripe, a model that takes half a round on a link, and eight peers that update in
every round, a handover waited 4.3 rounds for the publish of its last update, which the only owner sends to every member. A leave
then needed up to 1.9 rounds for its last shares. With 16 peers, the publish alone exceeds the deadline.

**Still open.** No fix was built. [Handover progress](../handover-progress.md) has three pacing rules that failed. Returning before
the publish would weaken `suspend`. Overruns during faults were not traced. In a mass unplug, none of 928 calls took over two rounds
after the fix of [L11](L11-suspend-during-pause.md), which is too few to exclude the earlier rate of 2 in 1,856.

**Test.** `tests/protocol/test_handover_deadline.py` is expected to fail.
