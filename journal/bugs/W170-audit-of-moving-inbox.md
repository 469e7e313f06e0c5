# W170: a running audit miscounted weight while an inbox changed disks

**Found by.** Two seeds of the running audit, after a change of message sizes.

**Symptom.** One audit counted a weight of 3.5 twice, and was not balanced. Another reported a weight of 1 as departed, and not as provisional.

**Cause.** The audit assumed an empty inbox for an incarnation that had started between its passes, although a successor had already credited its shares. And it missed
an inbox that arrived on a disk and left it between the passes.

**Fix.** An inbox that the later report lacks is not assumed. Departed weight is provisional if any disk's set of inboxes has changed.

**Test.** `test_running_audit_balances_and_is_exact_unless_provisional`, whose seeds `successors-2` and `restarts-0` failed.

**Cost.** More audits during handovers are provisional.
