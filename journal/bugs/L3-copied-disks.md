# L3: copies of a disk (partly open)

**Found by.** Earlier checks by language models. The docs stated them as limits.

**Symptom.** Lost, doubled or estimated mass.

**Cause.** There are six cases.

**Fix.** Only those that concern many restarts are fixed.

| Case | State |
|---|---|
| A fork escapes, or is misplaced, after over eight restarts | Fixed while an observer has the history, or start times show a restore (L13, L24, L25). With three copies it was not reproduced. |
| A debt's mass is estimated after four restarts | Fixed for offline starts (L13). Open if peers that knew of no fork checked them: the fix is a blob for every start. |
| A share that a clone acknowledged is lost after a day | Open, not attempted. The sender cannot tell a clone from a restart, so it would keep every such share for good. The loser could instead keep the share's number, and deliver it to the winner. |
| A masked upload that a clone refused counts twice after a day | Open, with the same cause. Not reproduced. |
| A copy that is destroyed before it pays leaves a surplus | The resumed mass was only on that disk, so nobody can subtract it. The audit reports the weight. |
| An update that is submitted again after a restore applies twice | Its id was only on the overwritten disk, and shares carry no ids. |

**Test.** `tests/protocol/test_copied_disk_limits.py` shows four open cases.

**Cost.** See L13.
