# L3: copies of a disk (partly open)

**Found by.** Earlier checks by language models. The docs stated them as limits.

**Symptom.** Lost, doubled or estimated mass.

**Cause.** There are seven cases.

**Fix.** Five are fixed, each with a remainder.

| Case | State |
|---|---|
| A fork escapes, or is misplaced, after over eight restarts | Fixed while an observer has the history, or start times show a restore (L13, L24, L25). With three copies it was not reproduced. |
| A debt's mass is estimated after four restarts | Fixed for offline starts (L13). Open if peers that knew of no fork checked them: the fix is a blob for every start. |
| A share that a clone acknowledged is lost after a day | Fixed: the loser rebuilds each share that it writes off from its restart blob, and delivers it to the winner. Keeping it on the sender was rejected, since every restart leaves such shares. Open for handover records, and once the clone has restarted five more times. |
| A masked upload that a clone refused counts twice after a day | Fixed up to 30 days, for which the member now keeps it. Each crash of an owner during a batch leaves such an upload, one stripe in size, so no limit would fill the disk. |
| A copy leaves after a majority without witnesses has confirmed its restart, and its debt is taken at the present estimate | Fixed: its successor gets the estimate that it resumed, which costs one model for each of its last five starts with weight. Open for the mass that was unpublished on the old disk, which would expose the leaver's updates. |
| A copy that is destroyed before it pays leaves a surplus | The resumed mass was only on that disk, so nobody can subtract it. The audit reports the weight. |
| An update that is submitted again after a restore applies twice | Its id was only on the overwritten disk, and shares carry no ids. |

**Test.** `tests/protocol/test_forfeited_shares.py`. `tests/protocol/test_copied_disk_limits.py` shows four open cases.

**Cost.** That of L13. After a restore that was detected late, those shares stay in doubt with the overwritten disk.
